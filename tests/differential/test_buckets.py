"""Rows in the order of their keys' hashes, and folded on their way; see
docs/internals/exchange.md."""

import textwrap
from collections import Counter

import pytest
import tables
from harness import split
from test_held import run_held

REORDERED = "a side was put in its source's order"
FOLDED = "rows were folded on their way"


def run_body(body):
    source = "from collections import Counter, defaultdict\ndef job(rows):\n"
    before = split("def job(rows): pass", tables.awkward()).probes
    run = run_held(source + textwrap.indent(textwrap.dedent(body), "    "), tables.awkward())
    run.probes = Counter(run.probes) - Counter(before)
    return run


@pytest.mark.parametrize(
    "test", ["key >= '4'", "'2' < key <= '7'", "key == '31'", "key in ('5', '77', '12', 'x')"]
)
def test_a_test_of_a_hashed_key_skips_no_entry(test):
    run = run_body(
        f"""
        counts = Counter()
        for r in rows:
            counts[str(r.seq % 90)] += r.small
        total = 0
        for key, count in counts.items():
            if {test}:
                total += count * int(key)
        return total
        """
    )
    assert run.probes["optimisation.hashed_keys"]
    assert run.modes == {"parallel"}


def test_sides_in_two_orders_are_joined_to_one_stage():
    run = run_body(
        """
        first, second = Counter(), Counter()
        for r in rows:
            first[r.k, r.seq % 50] += 1
        for r in rows:
            second[r.small, r.seq % 50] += r.seq
        total = 0
        for r in rows:
            pair = (r.seq % 7, r.big % 50)
            total += first[pair] * second[pair]
        return total
        """
    )
    assert run.probes[REORDERED]


def test_entries_with_the_tables_own_keys_keep_its_order():
    run = run_body(
        """
        totals = Counter()
        for r in rows:
            totals[r.seq % 40] += r.small
        return sum(totals[r.k] * r.seq for r in rows)
        """
    )
    assert run.probes["a held collection was joined"]
    assert not run.probes[REORDERED]


@pytest.mark.parametrize(
    "empty, update, is_folded",
    [
        ("Counter()", "state[key] += r.small", True),
        ("Counter()", "state[key] -= r.seq * 2**53", True),
        ("Counter()", "state[r.maybe, r.note] += 1", True),
        ("{}", "state[key] = r.seq", True),
        ("{}", "state.setdefault(key, r.seq)", True),
        ("{}", "state[r.flag if r.seq % 3 else r.seq % 40] = r.x", True),
        ("defaultdict(Counter)", "state[key][r.flag] += 1", True),
        ("defaultdict(set)", "state[key].add(r.seq % 3)", True),
        (
            "defaultdict(lambda: [0, 0.0])",
            "s = state[key]; s[0] += 1\n            if r.flag: s[1] += r.x",
            True,
        ),
        ("defaultdict(lambda: [0, 0.0])", "s = state[key]; s[0] += 1; s[1] += r.x", False),
        ("defaultdict(float)", "state[key] += r.x", False),
        ("defaultdict(lambda: 2.0**53)", "state[key] += r.small", False),
        ("defaultdict(list)", "state[key].append(r.small)", False),
        ("{}", "state[key] = state.get(key, 1) * 3 % 1009 + r.small", False),
    ],
)
def test_only_exact_folds_go_on_in_the_nodes(empty, update, is_folded):
    run = run_body(
        f"""
        state = {empty}
        for r in rows:
            key = str(r.seq % 40)
            {update}
        return state
        """
    )
    assert run.probes["gathered a scratch table"]
    assert bool(run.probes[FOLDED]) == is_folded


@pytest.mark.parametrize("skipped", ["r.seq % 5 == 0", "r.seq % 5 == 0 and r.seq < 190", "False"])
@pytest.mark.parametrize("key", ["r.seq % 37", "str(r.seq % 37)"])
def test_a_key_that_may_be_none_is_its_own_group_until_it_is(key, skipped):
    run = run_body(
        f"""
        last = {{}}
        rises = 0
        for r in rows:
            key = {key} if r.seq % 5 else None
            if {skipped}:
                continue
            if r.small > last.get(key, 0):
                rises += 1
            last[key] = r.small
        return rises, last
        """
    )
    assert run.probes["optimisation.keys_without_none"]
    assert run.modes == {"parallel"}


@pytest.mark.parametrize("odd", ["Decimal('0.50')", "Decimal('-0')", "Decimal('1E+2')", "None"])
def test_decimals_in_rows_keep_their_spelling(odd):
    run = run_body(
        f"""
        from decimal import Decimal
        prices = defaultdict(list)
        for r in rows:
            prices[r.seq % 23].append({odd} if r.seq % 41 == 7 else Decimal(r.small) / 8)
        return [(key, str(each)) for key, own in prices.items() for each in own]
        """
    )
    assert run.probes["optimisation.rows_with_decimal_words"]


@pytest.mark.parametrize("reverse", [False, True])
@pytest.mark.parametrize(
    "key",
    [
        "(r.big, r.flag)",
        "(r.flag, r.small * 128, r.x)",
        "((r.seq % 2 - 0.5) * 0.0, (-1) ** r.k * 2 ** (r.seq % 62) - r.flag)",
        "(r.tag + chr(0) * (r.seq % 3), (r.at.date(), r.blob), r.price)",
        "(r.small if r.flag else r.small / 2, r.at)",
    ],
)
def test_a_held_list_sorts_by_keys_of_many_parts(key, reverse):
    run = run_body(
        f"""
        pairs = [({key}, r.seq) for r in rows]
        pairs.sort(key=lambda pair: pair[0], reverse={reverse})
        return [seq for _, seq in pairs]
        """
    )
    assert run.modes == {"parallel"}
