"""The steps that wait for one another do not follow the number of pieces."""

import random
import textwrap

import harness
import pytest
from tables import Table


def hot_table():
    r = random.Random(1)
    rows = [
        dict(k=9 if 4000 < i < 150_000 else i // 500 + (0 if i <= 4000 else 10), ts=i)
        | dict(x=r.uniform(1, 90), shop=r.randrange(4000))
        for i in range(160_000)
    ]
    return Table(dict(k="int", ts="int", x="float", shop="int"), ("k", "ts"), rows)


TABLE = hot_table()


def probes_of(body, threshold=100, scale=1, table=TABLE, piece_records=3000):
    """The hot key spans about 50 pieces."""
    source = f"""
import random
from collections import Counter, defaultdict, deque
from decimal import Decimal
from itertools import groupby
def job(txns):
    out = []
{textwrap.indent(textwrap.dedent(body), "    ")}
    return out
"""
    before = harness.split("def job(txns): pass").probes
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        run = harness.split(
            source, table, threshold=threshold, piece_records=piece_records, scale=scale
        )
        assert harness.answer_of(run) == expected and run.exception is None
    return {name: count - before.get(name, 0) for name, count in run.probes.items()}


def steps_of(body, **options):
    probes = probes_of(body, **options)
    return sum(probes.get(step, 0) for step in harness.STEPS)


BY_KEY = {
    "the record with the greatest value": """
        for k, rows in groupby((t for t in txns if WHEN), lambda t: t.k):
            out.append(max(rows, key=lambda t: t.x).shop)""",
    "the lowest running balance": """
        for k, rows in groupby(txns, lambda t: t.k):
            balance = lowest = 0
            for t in rows:
                if WHEN:
                    balance += t.shop - 2000
                    lowest = min(lowest, balance)
            out.append(lowest)""",
    "members that are counted": """
        d = defaultdict(set)
        for t in txns:
            if WHEN:
                d[t.shop % 7].add(t.k)
        out = [(x, len(keys)) for x, keys in sorted(d.items())]""",
    "a sum that its first record makes": """
        for k, rows in groupby(txns, lambda t: t.k):
            total = None
            for t in rows:
                if WHEN:
                    total = (total or 0) + Decimal(t.shop)
            out.append(total)""",
    "a count, a first value and a maximum": """
        for k, rows in groupby((t for t in txns if WHEN), lambda t: t.k):
            rows = list(rows)
            out.append((len(rows), rows[0].ts, max(t.x for t in rows)))""",
}


@pytest.mark.parametrize("name", BY_KEY)
@pytest.mark.parametrize(
    "when",
    ["t.ts < 9000", "t.ts > 140_000", "30_000 < t.ts < 120_000", "t.ts // 10_000 in (2, 11)"],
)
def test_a_hot_key_takes_few_steps_wherever_its_records_pass(name, when):
    assert steps_of(BY_KEY[name].replace("WHEN", when), threshold=2000) <= 10


@pytest.mark.parametrize("marks", ["t.shop == 7", "t.shop < 40"])
def test_a_count_that_depends_on_the_last_marked_record_is_forecast(marks):
    body = f"""
        for k, rows in groupby(txns, lambda t: t.k):
            last, count = None, 0
            for t in rows:
                if {marks}:
                    last = t
                elif last is not None and t.x > last.x:
                    count += 1
            out.append(count)"""
    assert steps_of(body, threshold=10_000, piece_records=1000) <= 10


ACROSS_KEYS = """
        last, rises = None, 0
        for t in txns:
            if WHEN:
                rises += last is not None and t.x > last
                last = t.x
        out = rises"""
FUNNEL = """
        done = {}
        for t in txns:
            if WHEN and t.shop % 3 == done.get(t.k, 0):
                done[t.k] = done.get(t.k, 0) + 1
        out = sum(done.values())"""


@pytest.mark.parametrize("body", [*BY_KEY.values(), ACROSS_KEYS, FUNNEL], ids=range(7))
def test_no_lane_goes_through_many_short_pieces_in_which_no_record_passes(body):
    """So are those that skip all their blocks, but not their fresh writes."""
    table = Table(TABLE.columns, TABLE.key, TABLE.rows[3500:7300])
    probes = probes_of(
        body.replace("WHEN", "t.ts % 7000 < 4200"), 20, table=table, piece_records=25
    )
    # Of the hot key's 100 pieces, about 20 have records that pass.
    assert probes.get("the longest lane grew", 0) <= 20 and probes["a round was run"] <= 10


def test_a_set_that_has_grown_is_not_handed_on_until_another_dict_is_first_used():
    probes = probes_of(
        """
        seen, new = set(), defaultdict(list)
        for t in txns:
            if (t.k, t.shop, t.ts % 9) not in seen:
                seen.add((t.k, t.shop, t.ts % 9))
                if t.ts > 120_000:
                    new[t.k, t.ts // 100].append(t.shop)
        out = sum(len(shops) * k for (k, _), shops in new.items())""",
        threshold=200,
    )
    assert probes["a hot key was split"] and probes["the longest lane grew"] <= 10


def test_serial_state_at_many_keys_of_a_large_table_goes_in_lanes_side_by_side():
    body = """
        means = {}
        for t in txns:
            n, mean = means.get(t.shop % 12, (0, 0.0))
            means[t.shop % 12] = n + 1, mean + (t.x - mean) / (n + 1)
        out = repr(means)"""
    probes = probes_of(body, threshold=1000, scale=100)
    assert not probes.get("a carry was relayed") and probes["the longest lane grew"] <= 10


def test_the_lookups_of_a_loop_over_a_list_in_no_variable_are_fetched_together():
    probes = probes_of(
        """
        sales, last = Counter(), {}
        for t in txns:
            sales[t.shop] += 1
            last[t.shop] = t.ts
        out = [(sales[shop], last[shop]) for shop in list(sales)[:60]]""",
        threshold=1000,
    )
    assert probes["frontend.stand_in_fetch"] <= 4 and not probes.get("frontend.stand_in_filled")


def test_a_loop_that_keeps_stopping_asks_all_holders_only_twice_before_it_is_picked():
    probes = probes_of(
        """
        rng = random.Random(1)
        for i, t in enumerate(t for t in txns if t.shop < 400):
            if i < 20:
                out.append(t.ts)
            elif (j := rng.randint(0, i)) < 20:
                out[j] = t.ts""",
        threshold=4000,
    )
    assert probes["a round reached the last key"] <= 8  # Of two rounds each, and the pages.


def test_no_round_is_given_up_for_a_hot_keys_calls_by_key():
    body = """
        key, known, new = None, set(), 0
        for t in txns:
            if t.k != key:
                key, known = t.k, set()
            new += t.shop not in known and t.x > 45
            known.add(t.shop)
        out = new"""
    probes = probes_of(body)
    assert probes["optimisation.split_hot_keys"] and not probes.get("a log did not fit")


def test_a_set_is_not_put_in_order_for_counts_that_are_only_ranked():
    body = """
        pairs = {(t.k, t.shop) for t in txns if t.ts < 3000}
        visits = Counter(shop for _, shop in pairs)
        out = sorted(visits.items(), key=lambda item: (-item[1], item[0]))[:5]"""
    probes = probes_of(body)
    assert probes["driver.loop_in_any_order"] and not probes.get("driver.order_was_needed")
