"""Pieces run records that CPython never would. Whatever they meet, the job gets its answer."""

import re

import pytest


def nested_loops(n):
    return sum(i * j % 3 for i in range(n) for j in range(n))


def doubling(n):
    text = "x"
    for _ in range(min(n, 60)):
        text += text
    return len(text)


def backtracking(n):
    return re.fullmatch("(a+)+b", "a" * min(n, 60)) is None


def until_the_fifth(rows, work):
    total = 0
    for row in rows:
        total += work(row.n)
        if row.id * 2 == 10:
            break
    return total


@pytest.mark.parametrize("work", [nested_loops, doubling, backtracking])
def test_work_past_a_break_cannot_fail_the_job(start_cluster, work):
    db = start_cluster(1, cut_ranges="false", job_memory_bytes=200 << 20).connect()
    table = db.create_table("rows", {"id": "int", "n": "int"}, "id")
    assert table.presplit([{"id": 0}, {"id": 100}], total_bytes=1 << 60) == 2
    table.write([{"id": i, "n": 3 if i <= 5 else 10**6} for i in range(200)])
    job = table.submit(until_the_fifth, {"work": work})
    assert job.result() == 6 * work(3)
    assert [each["mode"] for each in job.receipt["passes"]] == ["sequential"]
