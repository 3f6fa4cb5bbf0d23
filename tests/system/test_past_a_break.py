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
    return re.fullmatch("(a+)+[bc]", "a" * min(n, 60)) is None


def until_the_fifth(rows, work):
    total = 0
    for row in rows:
        total += work(row.n)
        if row.id * 2 == 10:
            break
    return total


def until_a_guessed_fifth(rows, work):
    total, last = 0, None
    for row in rows:
        total += work(row.n)
        if last == 4:
            break
        last = row.id
    return total


def rows_cut_at(start_cluster, *cuts):
    # With fewer workers than ranges, one piece would take two and stop at the break by itself.
    db = start_cluster(1, workers=4, cut_ranges="false", job_memory_bytes=200 << 20).connect()
    table = db.create_table("rows", {"id": "int", "n": "int"}, "id")
    sample = [{"id": cut} for cut in (0, *cuts)]
    assert table.presplit(sample, total_bytes=1 << 60) == len(sample)
    table.write([{"id": i, "n": 3 if i <= 5 else 10**6} for i in range(200)])
    return table


@pytest.mark.parametrize("work", [nested_loops, doubling, backtracking])
def test_work_past_a_break_cannot_fail_the_job(start_cluster, work):
    # The piece that meets the break has only a guess of `last`, so the next one is waited for.
    job = rows_cut_at(start_cluster, 2, 100).submit(until_a_guessed_fifth, {"work": work})
    assert job.result() == 6 * work(3)
    assert [each["mode"] for each in job.receipt["passes"]] == ["sequential"]


@pytest.mark.parametrize("work", [nested_loops, doubling, backtracking])
def test_nor_can_work_that_is_cancelled(start_cluster, work):
    job = rows_cut_at(start_cluster, 100).submit(until_the_fifth, {"work": work})
    assert job.result() == 6 * work(3)
