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


def test_a_counter_that_is_patched_for_a_moment_has_all_its_entries(db, table):
    source = """
from collections import Counter
def f(rows):
    put, real, counts = setattr, Counter.most_common, Counter()
    for row in rows:
        counts[row.id % 500 % (row.id % 97 + 1)] += 1
    put(Counter, "most_common", lambda counts, n: len(counts))
    answer = counts.most_common(3)
    put(Counter, "most_common", real)
    return answer
"""
    rows = table({"id": "int"}, "id", [{"id": n} for n in range(5000)])
    entries = {n % 500 % (n % 97 + 1) for n in range(5000)}
    assert rows.run(chunkwise.Source(source, "f")) == len(entries)
