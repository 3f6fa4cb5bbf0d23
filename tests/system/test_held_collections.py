"""What an analyst is told about the collections that stay in the cluster."""

from collections import defaultdict

import pytest
from ledgers import FIXED_RANGES

import chunkwise


def lines_by_payee(txns, width, whole):
    lines = defaultdict(str)
    for t in txns:
        lines[t.payee] = str(t.id).ljust(width, ".")
    longest = max(len(line.strip(".")) for line in lines.values())
    return len(repr(lines)) if whole else (len(lines), longest, lines[7][:5])


def test_a_collection_that_does_not_fit_is_named_only_when_it_is_needed_whole(start_cluster):
    db = start_cluster(3, workers=1, job_memory_bytes=64 << 20, **FIXED_RANGES).connect()
    table = db.create_table("payments", {"id": "int", "payee": "int"}, "id")
    table.presplit([{"id": i} for i in range(0, 500_000, 10_000)], total_bytes=1 << 60)
    table.load({"id": i, "payee": 499_999 - i} for i in range(500_000))

    job = table.submit(lines_by_payee, {"width": 80, "whole": False})
    assert job.result() == (500_000, 6, "49999")
    assert [(p["source"], p["mode"]) for p in job.receipt["passes"]] == [
        ("", "parallel"),
        ("lines", "parallel"),
    ]
    assert [(note["name"], note["text"]) for note in job.receipt["collections"]] == [
        ("lines", "stays in the cluster, with 500000 entries")
    ]
    explained = table.explain(lines_by_payee, width=8, whole=False)
    assert "^ parallel, native code, over `lines`" in explained
    assert "^ `lines` stays in the cluster, with 500000 entries" in explained
    with pytest.raises(chunkwise.LimitExceeded, match="line 16, `lines` must be brought"):
        table.run(lines_by_payee, width=80, whole=True)


def strike_off(txns):
    left = {str(t.id).ljust(80, ".") for t in txns}
    for start in range(12):
        left -= {str(start).ljust(80, ".")}
    return len(left)


@pytest.mark.known_issue("hang-12")
def test_small_changes_to_a_set_that_does_not_fit_the_driver_make_no_passes(start_cluster):
    db = start_cluster(3, workers=1, job_memory_bytes=64 << 20, **FIXED_RANGES).connect()
    table = db.create_table("payments", {"id": "int"}, "id")
    table.presplit([{"id": i} for i in range(0, 300_000, 10_000)], total_bytes=1 << 60)
    table.load({"id": i} for i in range(300_000))
    job = table.submit(strike_off)
    assert job.result() == 300_000 - 12
    assert len(job.receipt["passes"]) < 12
