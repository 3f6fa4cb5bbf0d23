"""A receipt says `parallel` only if no work for each record ran in one place."""

import pytest
import tables
from harness import split

KEEPS_ALL = """
    def job(txns):
        kept = []
        for t in txns:
            kept.append(t.k * 0.1)
        return kept
"""
NEVER_FORGETS = """
    def job(txns):
        digest = 1
        for t in txns:
            digest = (digest * digest + t.k) % 1_000_000_007
        return digest
"""
OPEN = pytest.mark.known_issue("promise-6")


def numbers(count):
    return tables.Table({"k": "int"}, ["k"], [{"k": k} for k in range(count)])


@pytest.mark.parametrize("records", [150_000, pytest.param(2000, marks=OPEN)])
def test_a_list_that_the_driver_puts_together_is_partly_parallel(records):
    assert split(KEEPS_ALL, numbers(records), piece_records=records // 8).modes == {"partly"}


@pytest.mark.parametrize("piece_records", [250, 2000])
def test_pieces_that_wait_for_one_another_are_partly_parallel(piece_records):
    assert split(NEVER_FORGETS, numbers(2000), piece_records=piece_records).modes == {"partly"}


def test_explain_says_that_the_driver_worked_alone():
    job = "def job(txns): return len(txns), sum(map(abs, range(60_000_000)))"
    text = split(job, explain=True).value.decode()
    assert "would not shorten these parts:\n  the driver worked alone for" in text
