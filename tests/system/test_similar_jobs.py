"""Jobs that differ in one thing only take nothing from each other, whether they run in turn, at
once or after one that was cancelled."""

import random
from collections import Counter, namedtuple
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from ledgers import SHARED_ROUNDS

import chunkwise

Variant = namedtuple("Variant", "user table seed snapshot factor rates")


def float_sum(rows, factor, rates):
    total = 0.0
    for r in rows:
        total += r.usd * factor
    return total


def largest_groups(rows, factor, rates):
    totals = Counter()
    for r in rows:
        totals[r.shop] += int(r.usd) * factor
    return len(totals), totals.most_common(5)


def middle_of_sorted(rows, factor, rates):
    amounts = sorted(r.usd * factor for r in rows)
    return amounts[len(amounts) // 2]


def joined(rows, factor, rates):
    rate_of = {each.shop: each.rate for each in rates}
    return sum(int(r.usd) * rate_of[r.shop] * factor for r in rows)


def passes_in_a_row(rows, factor, rates):
    least = 0
    for _ in range(3):
        above = [int(r.usd) * factor for r in rows if r.usd * factor > least]
        least = sum(above) // len(above)
    return least


ROUNDS_AT_ONCE = {
    float_sum: 60,
    largest_groups: 3,
    middle_of_sorted: 3,
    joined: 3,
    passes_in_a_row: 3,
}


def fill(db, draw):
    """Returns two snapshots between which every table has changed."""
    snapshots = []
    for name in "a", "b":
        db.create_table(name, {"id": "int", "shop": "int", "usd": "float"}, "id")
        db.create_table(f"rates_{name}", {"shop": "int", "rate": "int"}, "shop")
    for step in 1, 7:
        for name in "a", "b":
            db.table(name).load(
                {"id": i, "shop": draw.randrange(900), "usd": draw.random() * 100}
                for i in range(0, 20_000, step)
            )
            rates = [{"shop": i, "rate": draw.randrange(50)} for i in range(0, 900, step)]
            snapshot = db.table(f"rates_{name}").write(rates).snapshot
        snapshots.append(snapshot)
    return snapshots


@pytest.mark.parametrize("reused", ["0", "64M"])
def test_each_gets_its_own_answer(start_cluster, reused):
    settings = dict(hold_above=100, reused_result_bytes=reused, snapshot_retention="1h")
    cluster, draw = start_cluster(3, **settings, **SHARED_ROUNDS), random.Random(1)
    db = cluster.connect()
    earlier, later = fill(db, draw)
    other_user = chunkwise.connect(cluster.folder, token=db.users.add("other", admin=True))
    usual = Variant(db, "a", None, later, 1, "rates_a")
    changes = dict(
        user=[other_user],
        table=["b"],
        seed=[1, 2],
        snapshot=[earlier],
        factor=[1.0, True, 2],
        rates=["rates_b"],
    )
    variants = [usual] + [usual._replace(**{k: v}) for k in changes for v in changes[k]]

    def source_of(variant):
        table = variant.user.table(variant.table)
        return table.sample(0.9, variant.seed) if variant.seed else table

    def start(function, variant):
        params = {"factor": variant.factor, "rates": variant.user.table(variant.rates)}
        return source_of(variant).submit(function, params, snapshot=variant.snapshot)

    def check(function, index, cancelled=None):
        if cancelled:
            start(function, cancelled).cancel()
        job = start(function, variants[index])
        assert repr(job.result()) == answers[function, index], variants[index]
        assert "parallel" in {each["mode"] for each in job.receipt["passes"]}

    answers = {}
    for index, variant in enumerate(variants):
        rows = list(source_of(variant).scan(snapshot=variant.snapshot))
        rates = list(db.table(variant.rates).scan(snapshot=variant.snapshot))
        for function in ROUNDS_AT_ONCE:
            answers[function, index] = repr(function(rows, variant.factor, rates))

    for function, rounds in ROUNDS_AT_ONCE.items():
        indexes = list(range(len(variants)))
        for index in indexes:
            check(function, index)
        cancelled = draw.choices(variants + [None] * 18, k=len(indexes) * rounds)
        with ThreadPoolExecutor(len(variants)) as pool:
            list(pool.map(partial(check, function), indexes * rounds, cancelled))
