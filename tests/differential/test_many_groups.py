"""Pieces with thousands of groups, whose sinks forget passed keys and keep tuples in columns."""

import decimal
import random

import harness
import pytest
import tables

JOB = """\
from collections import Counter, defaultdict
from decimal import Decimal
def job(txns):
    d = {start}
    for t in txns:
        {step}
    return d
"""


def many_keys():
    r = random.Random(1)
    keys = [k for k in range(4000) for _ in range(3000 if k == 1500 else r.randrange(1, 4))]
    rows = [
        dict(
            k=k,
            seq=i,
            small=r.randrange(3),
            x=r.uniform(-9, 9),
            tag=r.choice(["a", "bc", ""]),
            price=decimal.Decimal(r.randrange(-300, 300)).scaleb(-r.randrange(4)),
        )
        for i, k in enumerate(keys)
    ]
    columns = dict(k="int", seq="int", small="int", x="float", tag="str", price="decimal")
    return tables.Table(columns, ("k", "seq"), rows)


TABLE = many_keys()


@pytest.mark.parametrize(
    "start, step, forgets",
    [
        ("Counter()", "d[t.k] += t.small", True),
        ("defaultdict(float)", "d[t.k] += t.x", False),
        ("Counter()", "d[t.tag, t.k] += 1", True),
        ("{}", "d[t.k] = d.get(t.k, 0) * 3 % 7 + t.small", False),
        ("{}", "d[t.seq % 5000] = (t.tag, t.x) if t.seq % 4000 else (t.tag, [t.x])", False),
        ("Counter()", "d[t.price if t.small else float(t.price), t.tag] += 1", False),
        ("Counter()", "d[t.price if t.small else t.price * Decimal(10**17) / 10**17] += 1", False),
    ],
)
@pytest.mark.parametrize("threshold", [0, 100_000])
def test_gives_cpythons_answer(start, step, forgets, threshold):
    source = JOB.format(start=start, step=step)
    before = harness.split("def job(txns): pass").probes
    with harness.job_module() as module:
        expected = harness.reference(module, source, TABLE, "job", {})
        run = harness.split(source, TABLE, threshold=threshold, piece_records=100_000)
        assert harness.answer_of(run) == expected
    probe = "codegen.keys_forgotten"
    assert not (forgets and threshold) or run.probes.get(probe, 0) > before.get(probe, 0)
