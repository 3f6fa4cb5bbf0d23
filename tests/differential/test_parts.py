"""Small objects, dicts and lists that are kept for each key: their settings and their parts."""

import re

import pytest
import random_parts
import tables
from harness import check, split
from seeds import outcomes_of

TABLE = tables.awkward(300)
HISTOGRAM = """
    from bisect import bisect_right
    from collections import defaultdict
    class Histogram:
        def __init__(self, edges):
            self.edges = list(edges)
            self.counts = [0] * (len(self.edges) + 1)
        def add(self, x):
            self.counts[bisect_right(self.edges, x)] += 1
    def job(txns, edges=(0, 10, 50)):
        bins = {start}
        for t in txns:
            {step}
        return [(tag, each.edges, each.counts) for tag, each in bins.items()]
"""
DEFAULTS = "defaultdict(lambda: Histogram(edges))"
READY = "{tag: Histogram([len(tag), 40]) for tag in ['a', 'b', 'c', '', 'é', 'Long tag 7']}"


def test_random_jobs():
    assert outcomes_of(random_parts, 100).count("in parts") >= 35


@pytest.mark.parametrize(
    "start, step",
    [
        (DEFAULTS, "bins[t.tag].add(t.x)"),
        (READY, "bins[t.tag].add(t.x)"),
        ("{}", "bins.setdefault(t.tag, Histogram(edges)).add(t.x)"),
        ("{}", "bins.setdefault(t.tag, Histogram([len(t.tag), 40])).add(t.x)"),
    ],
)
def test_entries_that_read_their_own_settings_are_still_sums(start, step):
    source = HISTOGRAM.format(start=start, step=step)
    run = check(source, TABLE)
    assert [each["rounds"] for each in run.passes] == [1] and ": sum," in run.programs[0]
    assert split(source, TABLE, threshold=50).scratch_rows == 0


@pytest.mark.parametrize("start", [DEFAULTS, READY])
@pytest.mark.parametrize("change", ["bins[t.tag].edges[0] = -9", "bins[t.tag].edges = [1, 2]"])
def test_a_setting_that_changes_is_read_from_its_entry(start, change):
    step = f"bins[t.tag].add(t.x)\n            if t.seq % 50 == 49: {change}"
    check(HISTOGRAM.format(start=start, step=step), TABLE)


def test_a_setting_from_another_field_than_the_key_is_that_of_the_first_record():
    step = "bins.setdefault(t.tag, Histogram([t.small * 9, 70])).add(t.x)"
    check(HISTOGRAM.format(start="{}", step=step), TABLE)


def test_a_decimal_from_the_text_of_a_float():
    source = """
        from decimal import Decimal
        def job(txns):
            odd = [1e13 - 0.01, 1e13 + 0.01, 1e15, 1e16, 0.001, 1e-5, -0.0, 0.0, 0.1 + 0.2]
            return [
                (str(Decimal(str(t.x))), str(Decimal(repr(t.wild))), str(Decimal(str(y))))
                + (str(t.x), f"{t.x:.0f} {t.x:.2f} {t.x:.1%} {y:.2f} {y:,.4f} {y}")
                for t in txns
                for y in [odd[t.seq % 9] * (1 if t.flag else -1)]
            ]
    """
    assert check(source, TABLE).engines == {"native"}


KEPT_RECORDS = """
    def job(txns):
        lists, out = {{}}, []
        for t in txns:
            lists.setdefault(t.{key}, []).append(t)
        for key, items in lists.items():
            items.sort(key=lambda t: t.x)
            out.append((key, items[0].small, {more}))
        return out
"""


@pytest.mark.parametrize("key", ["tag", "note", "big"])
@pytest.mark.parametrize(
    "more, has_blanks",
    [
        ("len(items)", True),
        ("[b.x - a.x for a, b in zip(items, items[1:])], items[-1].tag", True),
        ("items[-1].seq", True),
        ("items[0] == items[-1]", False),
        ("items[-1]", False),
        ("len(set(items))", False),
        ("items.index(items[-1])", False),
        ("[(t.flag, t) for t in items][-1][1].k, max((t.flag, t.seq, t) for t in items)[1]", False),
    ],
)
def test_regrouped_records_leave_out_the_columns_that_nothing_reads(key, more, has_blanks):
    source = KEPT_RECORDS.format(key=key, more=more)
    check(source, TABLE, cuts=(40,), thresholds=(0, 5))
    stages = "".join(split(source, TABLE, threshold=5).programs)
    blank = re.search(r"(%\d+) = constant 0\n(.*\n)?.* = make_record .* k=\1\b", stages)
    assert bool(blank) == (has_blanks and key == "big")  # A few lists get a table each.


DEFAULTS_OF_A_CLASS = """
    from collections import defaultdict
    class Entry:
        n, top, low, bad, last, total = 0, 5, -1, False, None, 0.0
    def job(txns):
        entries = defaultdict(Entry)
        for t in txns:
            e = entries[t.{key}]
            {first}
            {second}
        Entry.top = Entry.low = Entry.n = Entry.bad = Entry.last = "changed"
        return [(vars(e), e.n, e.top, e.low, e.bad, e.last) for e in entries.values()]
"""
UPDATES_OF_DEFAULTS = [
    "e.n += 1",
    "e.n += 1 if t.small > 6 else 0",
    "if t.small > 5: e.total += t.x",
    "e.top = max(e.top, t.small)",
    "if t.small > e.top: e.top = t.small",
    "e.low = t.small if t.small < e.low else e.low",
    "e.bad = e.bad or t.small == 7",
    "e.bad |= t.small == 7",
    "if not e.bad and t.flag: e.bad = True",
    "e.last = t.seq if t.small == 7 else e.last",
    "if e.last is None: e.last = t.maybe",
    "e.last = e.last",
]


@pytest.mark.parametrize("first", UPDATES_OF_DEFAULTS)
def test_an_entry_gets_an_attribute_when_it_is_first_assigned(first):
    """wrong-1680"""
    for key, second in [("big % 40", "if t.flag: e.n += 2"), ("tag", "e.total += 1.5")]:
        for steps in [(first, second), (second, first)]:
            source = DEFAULTS_OF_A_CLASS.format(key=key, first=steps[0], second=steps[1])
            check(source, TABLE, cuts=(70,))


def test_sums_from_the_defaults_of_a_class_are_folds():
    source = DEFAULTS_OF_A_CLASS.format(key="tag", first="e.n += 1", second="e.total += t.x")
    assert split(source, TABLE).programs[0].count(": sum,") == 2
