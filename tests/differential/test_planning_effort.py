"""Planning a loop takes a bounded number of steps, whatever its objects (hang-1912)."""

import harness
import tables

TREES = """
class Money:
    def __init__(self, v): self.v = v
    def __add__(self, o): return Money(self.v + raw(o))
    def __radd__(self, o): return Money(o + self.v)
    def __sub__(self, o): return Money(self.v - raw(o))
    def __rsub__(self, o): return Money(o - self.v)
    def __mul__(self, o): return Money(self.v * raw(o))
    def __rmul__(self, o): return Money(o * self.v)
    def __truediv__(self, o): return Money(self.v / raw(o))
    def __neg__(self): return Money(-self.v)
    def __lt__(self, o): return self.v < raw(o)
    def __gt__(self, o): return self.v > raw(o)

def raw(x):
    return x.v if isinstance(x, Money) else x

def tree(depth, i=1):
    if depth == 0:
        return i / 8
    column = ["amount_usd", "txn_id", "mcc"][i % 3]
    limit = Money(i * 7.0) if column == "amount_usd" else i
    low, high = tree(depth - 1, 2 * i), tree(depth - 1, 2 * i + 1)
    return {"column": column, "limit": limit, "low": low, "high": high}

def score(node, t):
    while isinstance(node, dict):
        node = node["low"] if getattr(t, node["column"]) < node["limit"] else node["high"]
    return node

def job(txns):
    trees, total = [tree(4), tree(3), tree(5), tree(4, 2)], 0
    for t in txns:
        total += sum(score(each, t) for each in trees)
    return total
"""


def run_once(source):
    table = tables.transactions(100)
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        run = harness.split(source, table)
        assert harness.answer_of(run) == expected
    return run


def test_a_loop_that_is_too_intricate_runs_in_the_driver():
    run = run_once(TREES)
    assert run.modes == {"sequential"} and "would take too long" in run.reasons


def test_a_long_list_is_described_once_for_a_plan():
    probe = "a large value was described once"
    before = harness.split("def job(txns): pass").probes.get(probe, 0)
    run = run_once(
        """
def job(txns):
    short = [[0.5]]
    report = {"rows": [(n, [str(n)], {n: None}) for n in range(2000)]}
    for t in txns:
        report["rows"].append((t.mcc, [t.country], {t.mcc: short[0][0]}))
    return report
"""
    )
    assert run.modes == {"parallel"} and run.probes[probe] > before
