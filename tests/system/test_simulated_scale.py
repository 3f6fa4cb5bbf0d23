"""Targets that `simulate_scale` shows to be missed, and how far."""

import functools
import re
import statistics
import subprocess
from pathlib import Path

import pytest

from chunkwise.command import find_program

SLOW_CELL = "80 writes slow-cell --direct-nodes 2 --batches 100 --patience 2"
SLOW_CELLS = [SLOW_CELL, *(f"{SLOW_CELL} --seed {seed}" for seed in range(2, 6))]


@functools.cache
def longest_write(arguments: str) -> float:
    """In seconds, of the last phase."""
    line = [str(Path(find_program()).with_name("simulate_scale")), *arguments.split()]
    printed = subprocess.run(line, check=True, capture_output=True, text=True).stdout
    return int(re.findall(r"writes waited: .* longest (\d+) ms", printed)[-1]) / 1000


def test_a_slow_cell_usually_recovers() -> None:
    assert statistics.median(map(longest_write, SLOW_CELLS)) < 6
    assert max(map(longest_write, SLOW_CELLS)) < 12


@pytest.mark.known_issue("hang-1620", raises=AssertionError)
def test_a_slow_cell_does_not_swamp_itself() -> None:
    assert max(map(longest_write, SLOW_CELLS)) < 6


@pytest.mark.known_issue("hang-1620", raises=AssertionError)
def test_a_slow_cell_holds_no_write_up_for_two_seconds() -> None:
    assert longest_write(SLOW_CELL) < 2


@pytest.mark.known_issue("hang-1723", raises=AssertionError)
def test_a_zone_that_returns_holds_no_write_up_for_two_seconds() -> None:
    cluster = "--share-layouts --ranges-per-node 100 --keep-ranges --domains 3 --slowness 0.1"
    traffic = "--batches 100 --batch-records 20 --jobs 0 --patience 2 --warm --stretch 0.3"
    assert longest_write(f"400 lose-zone --seconds 1 --starts 4000 {cluster} {traffic}") < 2
