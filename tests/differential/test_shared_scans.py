"""Neighbouring loops and reductions over one source take one pass, if nothing could tell."""

import textwrap

import pytest
import random_neighbours
from harness import check
from seeds import outcomes_of


def passes_of(body, **parameters):
    source = "import math\nfrom collections import Counter, defaultdict\n"
    source += f"def job(txns, {', '.join(parameters)}):"
    return check(source + textwrap.indent(textwrap.dedent(body), "    "), **parameters).passes


SHARED = {
    "a dashboard": """
        return {
            "usd": sum(t.amount_usd for t in txns if not t.declined),
            "declines": len([t for t in txns if t.declined]),
            "accounts": len({t.account for t in txns}),
            "first": min(t.ts for t in txns),
            "largest": max(txns, key=lambda t: t.amount_usd).txn_id,
            "any": any(t.amount_usd > 500 for t in txns),
            "channels": Counter(t.channel for t in txns),
        }""",
    "statements with others between": """
        total = math.fsum(t.amount_usd for t in txns)
        print(total)
        by_channel = Counter(t.channel for t in txns)
        share = sum(1 for t in txns if t.declined) / by_channel.total()
        return total, share""",
    "two loops": """
        spend, declines = defaultdict(float), 0
        for t in txns:
            if t.declined:
                declines += 1
                continue
            key = t.mcc
            spend[key] += t.amount_usd
        counts = Counter()
        for t in txns:
            key = t.channel
            counts[key] += 1
        return spend, declines, counts""",
    "state that is made at the top": """
        spend = {}
        count = 0
        for t in txns:
            spend[t.mcc] = spend.get(t.mcc, 0) + t.amount_usd
        for t in txns:
            count += t.declined
        return spend, count, max(t.ts for t in txns)""",
}


@pytest.mark.parametrize("name", SHARED)
def test_neighbours_take_one_pass(name):
    (only,) = passes_of(SHARED[name])
    assert (only["mode"], only["engine"]) == ("parallel", "native")


def test_a_long_list_is_computed_once_more_for_all_its_readers():
    body = """
        good = [t for t in txns if not t.declined]
        total = sum(t.amount_usd for t in good)
        return len(good), total, min(t.ts for t in good), max(t.ts for t in good)"""
    assert len(passes_of(body)) == 2


def test_what_needs_an_earlier_result_shares_a_later_scan():
    body = """
        mean = sum(t.amount_usd for t in txns) / sum(1 for t in txns)
        squares = sum((t.amount_usd - mean) ** 2 for t in txns)
        return squares, any(t.amount_usd > 9 * mean for t in txns)"""
    assert len(passes_of(body)) == 2


def test_a_change_through_another_name_is_seen():
    body = """
        same = kinds
        before = sum(t.channel in kinds for t in txns)
        same.add("pos")
        return before, sum(t.channel in kinds for t in txns)"""
    passes_of(body, kinds={"web"})


def test_a_later_members_exception_comes_after_what_the_job_does_first():
    body = """
        total = sum(t.mcc for t in txns)
        print(total)
        odd = sum(1 // (t.account - 3) for t in txns)
        return total, odd, min(t.ts for t in txns if t.ts < 0)"""
    passes_of(body)


def test_random_neighbours_give_cpythons_answer():
    assert outcomes_of(random_neighbours, 40).count("shared") >= 10
