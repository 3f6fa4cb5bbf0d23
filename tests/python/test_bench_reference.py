"""The benchmark's generator and its reference, which the system tests trust."""

import statistics
from collections import Counter

from chunkwise.records import unpack
from rig.dataset import Dataset
from rig.ingest import WriteLog
from rig.reference import Snapshot, identical, wrong_answers
from rig.traffic import JOBS, Run
from workload import data

DATASET = Dataset(records=70_000, seed=5)


def generated(columns=(), **options):
    return [record for page in DATASET.pages(columns, **options) for record in unpack(page)]


def key_of(record):
    return tuple(record[name] for name in data.KEY)


def test_any_part_can_be_made_alone_and_in_key_order():
    whole = generated()
    keys = list(map(key_of, whole))
    assert keys == sorted(set(keys)) and len({r.txn_id for r in whole}) == DATASET.records
    part = generated(["memo", "declined"], begin=1234, end=5678, page_records=1000)
    assert part == [{"memo": r.memo, "declined": r.declined} for r in whole[1234:5678]]


def test_the_distributions_are_the_workloads():
    def shape(rows):
        accounts = Counter(row["account"] for row in rows)
        return [
            accounts[data.hot_account(len(rows))],
            accounts[0],
            statistics.median(accounts.values()),
            statistics.median(row["amount_usd"] for row in rows),
            statistics.median(row["ts"] - data.START for row in rows),
            statistics.mean(row["merchant"] for row in rows),
            len({(row["account"], row["counterparty"]) for row in rows}),
            sum(row["country"] == "US" for row in rows),
            sum(row["channel"] == "web" for row in rows),
            sum(row["declined"] for row in rows),
            sum(row["device"] is None for row in rows),
            sum(row["fraud"] is None for row in rows),
            sum(len(row["raw"]) for row in rows),
        ]

    rows = generated()
    assert list(rows[0]) == list(data.COLUMNS)
    for ours, theirs in zip(shape(rows), shape(data.rows(DATASET.records, 5))):
        assert 0.9 < ours / theirs < 1.1


def test_a_snapshot_has_exactly_the_acknowledged_writes():
    log = WriteLog(500, [[3, 5, 9], [4, 8]])
    table = {key_of(record): record for record in generated()}
    written = [
        r for w, n in enumerate([2, 1]) for r in generated(end=n, **log.generator_options(w))
    ]
    assert 0.03 < sum(key_of(record) in table for record in written) / len(written) < 0.07
    table.update((key_of(record), record) for record in written)
    expected = [table[key] for key in sorted(table)]
    snapshot = Snapshot(DATASET, log, 7, list(data.COLUMNS))
    assert [record._asdict() for record in snapshot] == expected

    params = {"channel": "web", "since": 0}
    value = JOBS["spend_by_category"](expected, **params)
    right, stale = (
        Run("spend_by_category", params, value=value, receipt={"snapshot": s}) for s in (7, 8)
    )
    assert len(wrong_answers(DATASET, log, [right, stale], processes=1)) == 1
    assert wrong_answers(DATASET, log, [right], processes=1) == []


def test_identical_sees_types_bits_and_order():
    assert identical([{1: (2.0, float("nan"))}], [{1: (2.0, float("nan"))}])
    for a, b in [
        (1, 1.0),
        (0.0, -0.0),
        ({1: 0, 2: 0}, {2: 0, 1: 0}),
        (Counter(), {}),
        ([1], [1, 1]),
    ]:
        assert not identical(a, b)
