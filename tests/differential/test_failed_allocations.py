"""Each allocation of a piece fails in turn. The piece must say so, and not go on (wrong-1913)."""

import harness
import pytest
import tables

JOB = """
import heapq, re
from collections import Counter, defaultdict, deque
from decimal import Decimal
from zoneinfo import ZoneInfo

NAMES = {{n: (n, [str(n)]) for n in range(3000)}}

def job(txns):
    state = {start}
    for t in txns:
        {step}
    return state
"""
LOOPS = {
    "distinct keys": ("set()", "for day in range(9): state.add((t.txn_id, day))"),
    "distinct texts": ("set()", "for i in range(3): state.add(f'{t.txn_id}/{i}')"),
    "counts": ("Counter()", "for limit in range(40): state[t.country] += t.amount_usd > limit"),
    "float sums": ("defaultdict(float)", "for i in range(40): state[t.mcc] += t.amount_usd * i"),
    "money": ("defaultdict(Decimal)", "state[t.mcc] += Decimal(t.txn_id) / 7"),
    "maxima": ("{}", "state[t.txn_id % 50] = max(state.get(t.txn_id % 50, 0), t.amount_usd)"),
    "lists": ("defaultdict(list)", "state[t.country].append((t.txn_id, t.country.lower()))"),
    "searches": ("0", "state += t.country in {'US', 'GB', 'DE'} and t.country != 'DE'"),
    "patterns": ("0", "state += bool(re.match('[A-G].', t.country))"),
    "zones": ("Counter()", "state[t.ts.astimezone(ZoneInfo('Asia/Tokyo')).hour] += 1"),
    "a large table": ("0", "state += len(NAMES[t.txn_id % 3000][1][0])"),
    "a window": ("deque(maxlen=3)", "state.append(t.amount_usd + sum(state) / 9)"),
}


@pytest.mark.parametrize("native", [True, False])
@pytest.mark.parametrize("loop", LOOPS)
def test_a_piece_ends_at_a_failed_allocation(loop, native):
    start, step = LOOPS[loop]
    source, table = JOB.format(start=start, step=step), tables.transactions(100 if native else 10)
    options = dict(native=native, piece_records=10**6)
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        before = harness.split(source, table, **options).probes
        run = harness.split(source, table, fails_allocations=True, **options)
        assert harness.answer_of(run) == expected
    assert run.engines == {"native" if native else "python"}
    assert run.probes["a piece lacked memory"] > before.get("a piece lacked memory", 0)
    survivors = "a piece outlived a failed allocation"
    assert run.probes.get(survivors) == before.get(survivors)


def test_a_count_in_an_inner_loop_lists_few_addends():
    source = "def job(txns): return sum(t.amount_usd > i for t in txns for i in range(20_000))"
    run = harness.check(source, tables.transactions(50), cuts=[100])
    assert run.engines == {"native"} and run.probes["addends were totalled inside a block"]
