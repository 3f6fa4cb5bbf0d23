"""Bursts of jobs in the simulator: the cases that jobs_test leaves out, as they fail."""

import subprocess
from pathlib import Path

import pytest

from chunkwise.command import find_program


def passes(test):
    line = [Path(find_program()).with_name("jobs_test"), "--gtest_also_run_disabled_tests"]
    return subprocess.run([*line, f"--gtest_filter=*.DISABLED_{test}*"]).returncode == 0


@pytest.mark.known_issue("hang-524")
def test_iterations_do_not_double_a_scan_s_wait():
    assert passes("IterationsDoNotDouble")


@pytest.mark.known_issue("hang-525", race=True)
def test_overload_is_shed_with_a_short_timeout_too():
    assert passes("OverloadIsShed")
