"""Items that are taken by their places in a long list, which is not built for that."""

import harness
import pytest
import tables

JOB = """\
from collections import deque
from itertools import islice
def job(txns):
    rows = [(t.seq, t.tag) for t in txns if t.small > 0]
    {}
"""


def check(line):
    return harness.check(JOB.format(line), tables.awkward(), cuts=[1, 12])


@pytest.mark.parametrize(
    "result",
    [
        "rows[-1], rows[-2], rows[len(rows) // 2], rows[-len(rows)]",
        "rows[-5:], rows[100:110], rows[-3:1000], rows[-40:-30]",
    ],
)
def test_a_few_items_are_found_by_a_pass(result):
    check(f"return {result}")
    run = harness.split(
        JOB.format(f"return {result}"), tables.awkward(), threshold=8, scale=10**6
    )
    assert run.modes == {"parallel"} and "brought to the driver" not in str(run.collections)
    assert run.collections and sum(each["rounds"] for each in run.passes) <= 8


def test_the_last_records_are_found_by_a_pass():
    run = check("return txns[-1].seq, [t.seq for t in txns[-3:]]")
    assert run.modes == {"parallel"} and max(each["rounds"] for each in run.passes) == 2


@pytest.mark.parametrize(
    "result",
    [
        "rows[len(rows)]",
        "rows[-len(rows) - 1]",
        "rows[-(10**30)]",
        "rows[-1.0]",
        "rows[-2:1.0]",
        "rows[-5::0]",
        "rows[-5:-9], rows[-9::2], rows[:-4:-1], rows[-(10**30) : 10**30]",
        "rows[50], rows[70], rows[90], rows[110], rows[130], rows[150], rows[170], rows[-140], "
        "rows[-100], rows[-60]",
        "[rows[i][0] - rows[i - 1][0] for i in range(1, len(rows))]",
        "list(islice(reversed(rows), 3))",
    ],
)
def test_other_indexes_act_as_on_a_list(result):
    check(f"return {result}")


@pytest.mark.parametrize(
    "start, step, is_folded",
    [
        ("deque(maxlen=5)", "last.append((t.seq, t.tag))", True),
        ("deque([1, 2, 3], 4)", "t.seq % 150 == 7 and last.append(t.tag)", True),
        ("deque([1], 0)", "last.append(0)", True),
        (
            "deque(maxlen=3)",
            "last.append(t.seq if t.flag else 0)\n        if t.seq == 99: break",
            True,
        ),
        ("deque(maxlen=4)", "last.append(t.seq) if t.flag else last.appendleft(t.tag)", False),
        ("deque(maxlen=4)", "last.append(t.seq)\n        if t.flag: last.append(t.tag)", False),
    ],
)
def test_a_bounded_deque_gets_only_its_last_items(start, step, is_folded):
    source = JOB.format(f"last = {start}\n    for t in txns:\n        {step}\n    return last")
    harness.check(source, tables.awkward())
    explained = harness.split(source, tables.awkward(), explain=True).value.decode()
    assert ("keeps the last few" in explained) == is_folded
