"""An iteration whose passes share a filter, with all its state held."""

import harness
import pytest
import tables

JOB = """\
from collections import Counter, defaultdict
def job(txns):
    counts = Counter()
    for t in txns:
        if {test}:
            counts[t.k] += 1
    weights = {{k: 1.0 for k in counts}}
    for _ in range(2):
        shares = defaultdict(float)
        for t in txns:
            if {test}:
                shares[t.small] += weights[t.k] / counts[t.k]
                {extra}
        weights = {{k: 0.5 + shares[k] for k in counts}}
    return list(weights.items())
"""


@pytest.mark.parametrize(
    "test, extra",
    [
        ("t.small >= 1", "pass"),
        ("t.small > 0 and t.seq < 200", "pass"),
        ("t.maybe == 1", "pass"),
        ("t.small in (-1, 2)", "pass"),
        ("t.small > 1000", "pass"),
        ("t.small >= 1", "if t.seq > 150: break"),
        ("t.small >= 1", "shares[0] += t.wild > 1"),
    ],
)
@pytest.mark.parametrize("native", [False, True])
def test_gives_cpythons_answer(test, extra, native):
    source, table = JOB.format(test=test, extra=extra), tables.awkward()
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        run = harness.split(source, table, threshold=0, native=native, piece_records=20)
        assert harness.answer_of(run) == expected
