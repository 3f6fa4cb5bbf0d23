"""Dicts and sets by the leading key that are never built; see src/driver/view.h."""

import functools
import random

import pytest
import tables
from harness import check
from test_language import load

ACCOUNTS = 400


@functools.cache
def payments():
    """Ten communities, with no payment between two of them."""
    r = random.Random(1)
    rows = [
        {
            "account": account,
            "seq": seq,
            "payee": account % 10 + 10 * r.randrange(ACCOUNTS // 10),
            "amount": round(r.uniform(1, 100), 2),
            "device": r.choice([None, 1, 2]),
        }
        for account in range(ACCOUNTS)
        for seq in range(r.randrange(7))
    ]
    columns = dict(account="int", seq="int", payee="int", amount="float", device="int?")
    return tables.Table(columns, ("account", "seq"), rows)


def records_read(run):
    return sum(each["records"] for each in run.passes)


@pytest.mark.parametrize("source", load("walks.txt"))
def test_a_walk_reads_only_its_community_in_batches(source):
    run = check(source, payments(), cuts=(2, 40))
    assert run.modes == {"parallel"}, run.reasons
    assert 0 < records_read(run) <= len(payments().rows) / 4
    assert sum(each["rounds"] for each in run.passes) <= 20


@pytest.mark.parametrize("source", load("not_views.txt"))
def test_a_collection_that_cannot_stay_a_view_is_built(source):
    run = check(source, payments(), cuts=(2, 40))
    assert run.exception or records_read(run) >= len(payments().rows)
