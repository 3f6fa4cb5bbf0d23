"""Loops over a held dict that read it where it lies, and readers that need no list to be built."""

import harness
import pytest
import tables
from random_demands import indent

JOB = """\
import heapq, itertools, random
from collections import Counter, defaultdict
def job(txns):
{}
"""
DICTS = """\
sums, counts, n, out = defaultdict(float), Counter(), 0, []
for t in txns:
    sums[t.seq * 37 % 101] += t.x
    counts[t.seq * 37 % 101] += t.small
    n += 1
"""
ROWS = """\
rows = []
for t in txns:
    if t.small > -2:
        rows.append(t)
"""


def notes_of(body):
    source = JOB.format(indent(body))
    harness.check(source, tables.awkward(), cuts=[3, 40], thresholds=(0, 8))
    # After a pilot, `counts` need not be held for its most common keys.
    options = dict(threshold=8, scale=10**6, without=["pilots"])
    return str(harness.split(source, tables.awkward(), **options).collections)


@pytest.mark.parametrize(
    "reader, is_unsorted",
    [
        ("out = sum(counts.values())", True),
        ("out = sum(sums.values())", True),
        ("out = counts.most_common(9)", True),
        ("out = [(k, v / 2) for k, v in sums.items() if counts[k] > 3]", True),
        ("out = {k: sums[k] for k in counts if k + 1 in counts}", True),
        ("out = Counter(v % 3 for v in counts.values())", True),
        ("out = [(k, i) for k, v in counts.items() for i in range(v)]", False),
        ("out = [1 // (k - 50) for k in counts]", False),
        ("for k in counts:\n    out.append(k)\n    if k == 50:\n        break", False),
    ],
)
def test_a_held_dict_is_read_where_it_lies(reader, is_unsorted):
    assert ("where it lies" in notes_of(f"{DICTS}{reader}\nreturn out, n")) == is_unsorted


@pytest.mark.parametrize(
    "reader",
    [
        "rows.sort(key=lambda t: (t.k, t.seq))\nreturn sum(t.x for t in rows)",
        "groups = itertools.groupby(sorted(rows, key=lambda t: t.k), lambda t: t.k)\n"
        "return max(len(list(group)) for _, group in groups)",
        "n = mean = 0\nfor t in rows:\n    n += 1\n    mean += (t.x - mean) / n\nreturn mean",
    ],
)
def test_a_list_of_records_is_not_built_for(reader):
    notes = notes_of(ROWS + reader)
    assert "is not built" in notes and "stays in the cluster" not in notes


@pytest.mark.parametrize(
    "change, key",
    [("", "t.k, reverse=True"), ("", "t.seq"), ("rows.append(rows[0])", "t.k"), ("", "-t.k")],
)
def test_other_sorts_of_records_are_made(change, key):
    notes_of(f"{ROWS}{change}\nreturn [t.seq for t in sorted(rows, key=lambda t: {key})]")


@pytest.mark.parametrize("draw", ["sample(rows, 5)", "choices(rows, k=5)"])
def test_a_sample_of_a_large_list_does_not_bring_it_to_the_driver(draw):
    assert "brought" not in notes_of(f"{ROWS}return [t.seq for t in random.Random(1).{draw}]")
