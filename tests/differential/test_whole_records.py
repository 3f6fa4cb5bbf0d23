"""Records that are used as dicts: the current one, and those that the loop keeps."""

import textwrap

import pytest
import tables
from harness import check, split

TABLE = tables.transactions(600)
PRELUDE = """\
import json
from collections import Counter, defaultdict
from operator import itemgetter
COLUMNS = "country merchant".split()
place = itemgetter("channel", "country")
def size(amount_usd, channel, **rest):
    return (amount_usd > 20, channel)
def job(txns):
    counts, out, last, recent, previous = Counter(), [], {}, defaultdict(list), None
    for t in txns:
"""
KEPT = "p = last.get(t.account)\nlast[t.account] = t\nif p is None:\n    continue\n"


def run_of(body):
    source = PRELUDE + textwrap.indent(body, " " * 8) + "\n    return counts, out\n"
    return check(source, TABLE, cuts=(90,))


def assert_native(run):
    assert run.modes == {"parallel"} and run.engines == {"native"}, run.reasons
    assert not run.exception and all(each["rounds"] <= 4 for each in run.passes), run.passes


@pytest.mark.parametrize("record", ["t", "p"])
@pytest.mark.parametrize(
    "use",
    [
        "for name, value in R.items():\n    if value is None:\n        counts[name] += 1",
        "for name in R:\n    counts[name] += R[name] is None",
        "counts.update(name for name in R.keys() if not R[name])",
        "counts[sum(value is None for value in R.values())] += 1",
        "counts[tuple(R[name] for name in COLUMNS)] += 1",
        "counts[tuple(getattr(R, name) for name in COLUMNS)] += 1",
        "counts[R.get('country'), R.get('absent', 3), 'channel' in R, len(R)] += 1",
        "counts[R.get(COLUMNS[t.account % 2])] += R['amount_usd']",
        "out.append(dict(R))",
        "out.append({**R, 'twice': 2 * t.amount_usd})",
        "out.append(R | {'country': None})",
        "row = R.copy()\ndel row['country']\nrow['n'] = len(row)\nout.append(row)",
        "out.append({k: v for k, v in R.items() if v is not None and k != 'ts'})",
        "out.append(list(R.values()))",
        "out.append(f'{R}')",
        "out.append([name for name in R if R[name] != t[name]])",
        "counts[place(R)] += 1",
        "try:\n    counts[R['absent']] += 1\nexcept KeyError:\n    counts[0] += 1",
    ],
)
def test_a_record_is_an_ordinary_dict(use, record):
    assert_native(run_of(KEPT * (record == "p") + use.replace("R", record)))


@pytest.mark.parametrize(
    "body",
    [
        "counts[size(**t)] += 1",
        "counts['{channel}/{country}'.format(**t)] += 1",
        KEPT + "counts[max(p, t, key=lambda r: r['amount_usd'])['channel']] += 1",
        KEPT + "counts[max(p, t, key=lambda r: r[COLUMNS[0]])['channel']] += 1",
    ],
)
def test_records_are_spread_and_ranked(body):
    assert_native(run_of(body))


def test_only_the_columns_that_are_needed_are_read():
    program = run_of("row = dict(t)\ncounts[row['channel']] += 1").programs[0]
    assert program.count("= field") == 1


def test_records_that_an_earlier_loop_kept():
    source = """
        def job(txns):
            first = {}
            for t in txns:
                first.setdefault(t.merchant, t)
            return sum(v == t[k] for t in txns for k, v in first[t.merchant].items())
    """
    assert_native(check(source, TABLE, cuts=(90,)))


@pytest.mark.parametrize("step, is_dense", [(1, True), (2, True), (5, False)])
def test_the_other_columns_of_many_records_are_read_in_pages_if_they_lie_close(step, is_dense):
    probe, table = "optimisation.dense_records_in_pages", tables.transactions(8000)
    before = split("def job(txns): pass", table).probes.get(probe, 0)
    source = f"def job(txns): return [t for t in txns if t.txn_id % {step} == 0]"
    run = check(source, table, cuts=(2000,), thresholds=(10**6,))
    assert (run.probes.get(probe, 0) > before) == is_dense


def test_none_in_place_of_a_record_raises_as_it_would():
    body = "try:\n    counts[previous['channel']] += 1\nexcept TypeError:\n    pass\nprevious = t"
    assert not run_of(body).exception
