"""Slices, indexes and samples of the table, which must not bring all of it to the driver."""

import functools

import pytest
import tables
from harness import check

TABLE = tables.transactions(6000)
JOB = """
    import itertools, random
    from random import sample
    def total(rows):
        return len(rows), sum(t.amount_usd for t in rows)
    def ids(rows):
        return [t.txn_id for t in rows + []]
    def job(txns):
        rng = random.Random(5)
        random.seed(7)
        return {}, rng.random(), random.random()
"""


@functools.cache
def bytes_for(value):
    run = check(JOB.format(value), TABLE, cuts=(200,))
    assert run.modes == {"parallel"}, run.reasons
    return sum(each["result_bytes"] for each in run.passes)


@pytest.mark.parametrize(
    "value",
    [
        "total(txns[:4000])",
        "total(txns[1500:])",
        "total(txns[-5000:-7][900:][:3000])",
        "total(txns[2:10**30])",
        "txns[1200:][1700].txn_id",
        "ids(txns[1000:1700])",
        "ids(txns[::50])",
        "ids(txns[5000:100:-70])",
        "ids(txns[4000::-10**30])",
        "ids(txns[3000:2000])",
        "txns[6000]",
        "txns[::0]",
        "ids(rng.sample(list(txns), 40))",
        "ids(random.sample(txns, k=40))",
        "ids(sample(txns[2000:], 30))",
        "ids(rng.choices(txns, k=30))",
        "rng.sample(txns, 7000)",
        "rng.choice(list(txns)).txn_id",
        "[txns[i].txn_id for i in range(1000, 6000, 250)]",
        "sum(t.amount_usd for t in itertools.islice(txns, 3000, 3500))",
        "sum(t.amount_usd for t in itertools.islice(txns, 7000, None))",
    ],
)
def test_the_table_is_not_built(value):
    assert bytes_for(value) < bytes_for("len(list(txns) + [])") * 0.75


@pytest.mark.parametrize(
    "value",
    [
        "rng.sample([t.txn_id for t in txns if not t.declined], 20)",
        "rng.sample(sorted({t.merchant for t in txns}), 5)",
        "rng.sample({t.merchant for t in txns}, 5)",
        "rng.sample((t for t in txns), 5)",
        "rng.choice({t.txn_id: 1 for t in txns})",
        "ids(rng.choices(txns, [t.amount_usd ** 2 for t in txns], k=5))",
        "rng.choices(range(6000), [t.mcc for t in txns], k=5)",
        "ids(rng.sample(txns, 5900))",
        "[t.txn_id for t in reversed(txns)][::500]",
    ],
)
def test_other_draws_get_cpythons_answer(value):
    check(JOB.format(value), TABLE, cuts=(200,))


@pytest.mark.parametrize("key", ["account", "merchant"])
def test_collections_that_are_built_from_a_slice_have_only_its_records(key):
    source = f"""
        from collections import defaultdict
        def job(txns):
            out = []
            for start in (1000, 3000):
                groups = defaultdict(list)
                for t in txns[start : start + 2500]:
                    if t.amount_usd > 5:
                        groups[t.{key}].append(t.txn_id)
                out.append([len(groups.get(k, ())) for k in range(30)])
                out.append(sum(len(ids) ** 2 for ids in groups.values()))
            return out
    """
    check(source, TABLE, cuts=(200,), thresholds=(0,))
