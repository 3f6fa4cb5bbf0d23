"""A job that starts again sees nothing of the run that it gave up."""

import subprocess
import sys

import pytest

import chunkwise

ROWS = [{"account": n // 20, "n": n} for n in range(6000)]
# The dict is put off and then never read, so the job starts again at its end.
JOB = """
import calendar, collections, csv, decimal, io, logging, sys
def job(rows):
    text = io.StringIO()
    {before}
    spent, verbose = collections.defaultdict(float), False
    for t in rows:
        spent[t["account"]] += t["n"]
    if verbose:
        print(max(v for v in spent.values()))
    {after}
"""
CHANGES = [
    ("logging.basicConfig(stream=text)", "logging.warning('done'); return text.getvalue()"),
    ("week = calendar.monthcalendar(2024, 1)[0]", "calendar.setfirstweekday(6); return week"),
    ("pass", "calendar.mdays[2] += 1; return calendar.monthrange(2023, 2)"),
    ("most = csv.field_size_limit()", "csv.field_size_limit(10); return most"),
    ("digits = decimal.Context().prec", "decimal.DefaultContext.prec = 5; return digits"),
]


def in_a_new_python(text):
    call = f"print(repr(job({ROWS})), end='')"
    return subprocess.check_output([sys.executable], input=text + call, text=True, timeout=60)


@pytest.mark.parametrize("before, after", CHANGES)
def test_a_change_to_the_library_is_made_once(table, before, after):
    text = JOB.format(before=before, after=after)
    numbers = table({"account": "int", "n": "int"}, ("account", "n"), ROWS)
    answer = numbers.run(chunkwise.Source(text, "job"))
    assert repr(answer) == in_a_new_python(text)


@pytest.mark.parametrize(
    "real, patch, answer",
    [
        ("Counter.most_common", "put(Counter, 'most_common', {})", "counts.most_common(3)"),
        ("heapq.nlargest", "heapq.__dict__['nlargest'] = {}", "counts.most_common(3)"),
        (
            "heapq.nlargest",
            "vars(heapq)['nlargest'] = {}",
            "heapq.nlargest(3, counts.items(), key=lambda entry: entry[1])",
        ),
    ],
)
def test_a_counter_that_is_patched_for_a_moment_has_all_its_entries(table, real, patch, answer):
    source = f"""
import heapq
from collections import Counter
def size(first, second, key=None):
    return len(second if key else first)
def f(rows):
    put, real, counts = setattr, {real}, Counter()
    for row in rows:
        counts[row.id % 500 % (row.id % 97 + 1)] += 1
    {patch.format("size")}
    answer = {answer}
    {patch.format("real")}
    return answer
"""
    rows = table({"id": "int"}, "id", [{"id": n} for n in range(5000)])
    entries = {n % 500 % (n % 97 + 1) for n in range(5000)}
    assert rows.run(chunkwise.Source(source, "f")) == len(entries)
