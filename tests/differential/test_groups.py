"""Loops over the groups of itertools.groupby."""

import decimal

import pytest
import random_groups
import tables
from harness import check, split
from seeds import outcomes_of

HEAD = """
from collections import Counter
from itertools import groupby

def job(txns):
    rates, out = {1: 0.5, 2: 2.0}, []
    for label, group in groupby(%s, key=lambda t: %s):
"""


def run_of(turn, source="txns", key="t.k"):
    lines = [" " * 8 + line for line in turn]
    job = HEAD % (source, key) + "\n".join([*lines, "    return out"])
    return check(job, tables.awkward(), cuts=[3, 40])


@pytest.mark.parametrize(
    "turn",
    [
        ["for t in group:", "    if t.flag:", "        out.append((label, t.seq))"],
        ["if label % 2:", "    out.append(sum(t.x for t in group))"],
        [
            "rows = list(group)",
            "if len(rows) > 15 and any(t.small == 7 for t in rows):",
            "    out.append((rows[0].tag, rows[-1].x, max(t.x for t in rows)))",
        ],
        ["rows = list(group)", "out.append(sum(b.x > a.x for a, b in zip(rows, rows[1:])))"],
    ],
)
def test_a_group_that_is_read_in_one_sweep_is_never_a_list(turn):
    run = run_of(turn)
    assert run.modes == {"parallel"} and run.engines == {"native"}
    assert " close, " in run.programs[0] and "carried the group:" not in run.programs[0]


def test_a_second_sweep_that_needs_the_first_gets_a_list():
    run = run_of(
        [
            "rows = list(group)",
            "mean = sum(t.x for t in rows) / len(rows)",
            "out.append(sum(t.x > mean for t in rows))",
        ]
    )
    assert " close, " in run.programs[0] and "carried the group:" in run.programs[0]


def test_the_best_few_groups_are_chosen_in_the_pieces():
    job = """
        from itertools import groupby
        def job(txns):
            best = []
            for label, group in groupby(txns, key=lambda t: t.k):
                best.append((label, sum(t.small for t in group)))
            return sorted(best, key=lambda pair: (-pair[1], pair[0]))[:3]
    """
    check(job, tables.awkward())
    run = split(job, tables.awkward(), threshold=0)
    assert "least_pairs: best" in run.programs[-1] and len(run.passes) <= 2
    assert run.modes == {"parallel"} and "brought to the driver" not in str(run.collections)


def test_the_source_and_the_groups_may_read_one_dict():
    source = "(t for t in txns if t.small in rates)"
    run = run_of(["out.append(sum(rates[t.small] for t in group))"], source)
    assert run.engines == {"native"}


def test_the_groups_may_change_a_dict_that_the_source_reads():
    source = "(t for t in txns if t.small in rates)"
    run_of(["rates[label] = 1", "out.append(sum(1 for _ in group))"], source)


@pytest.mark.parametrize(
    "key, change",
    [("[t.k]", "label.append(0)"), ("(t.k, {})", "label[1][0] = 1"), ("{t.k}", "label.clear()")],
)
def test_a_label_that_is_changed_ends_its_group(key, change):
    run_of([change, "out.append(len(list(group)))"], key=key)


RUNNING = """
import decimal
from itertools import groupby

def running(txns):
    state = {"n": 0}
    for t in txns:
        state["k"] = t.k
        state["n"] += 1
        yield state

def job(txns):
    out, profiles = [], {k: {"seen": 0} for k in {t.k for t in txns}}
    %s
        out.append(%s)
    return out
"""
SEVENTHS = "((t.k, decimal.Decimal(t.seq + 1) / 7) for t in txns)"


@pytest.mark.parametrize(
    "head, value",
    [
        ("for _, g in groupby(running(txns), lambda s: s['k']):", "sum(s['n'] for s in g)"),
        (
            "for full, g in groupby((profiles[t.k] for t in txns), lambda p: p['seen'] > 1):\n"
            "        for p in g: p['seen'] += 1",
            "full",
        ),
        (
            f"for _, g in groupby({SEVENTHS}, lambda p: p[0]):\n"
            "        decimal.getcontext().prec = 4",
            "[str(v) for _, v in g]",
        ),
    ],
)
def test_reading_a_group_ahead_never_shows(head, value):
    with decimal.localcontext():
        check(RUNNING % (head, value), tables.awkward(), cuts=[3, 40])


def test_a_loop_that_the_job_skips_may_raise():
    run_of(
        [
            "rows = list(group)",
            "if all(t.maybe is not None for t in rows):",
            "    out.append(sum(t.maybe for t in rows))",
        ],
        key="(t.k, t.seq // 30)",
    )


def test_the_last_group_is_closed_where_the_keys_that_are_read_end():
    run_of(["out.append(len(list(group)))"], "(t for t in txns if t.k == 0)", "t.seq // 50")


def test_random_loops_over_groups_give_cpythons_answer():
    outcomes = outcomes_of(random_groups, 80)
    assert outcomes.count("streamed") >= 25 and outcomes.count("gathered") >= 8
