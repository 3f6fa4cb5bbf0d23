"""A repeated pass reuses the results of unchanged pieces, and answers for its own snapshot."""

import random
from types import SimpleNamespace


def job(rows, floor):
    total, streak, longest, firsts = 0.0, 0, 0, {}
    for row in rows:
        total += row.x
        streak = streak + 1 if row.x > floor else 0
        longest = max(longest, streak)
        firsts.setdefault(row.id % 7, row.x)
    return total, longest, firsts


def test_only_changed_pieces_run_again(start_cluster):
    settings = dict(reused_result_bytes="16M", range_bytes="64K", longest_piece_time="50us")
    cluster = start_cluster(1, least_piece_time="10us", **settings)
    table = cluster.connect().create_table("t", {"id": "int", "x": "float"}, ("id",))
    rng = random.Random(1)
    rows = {i: rng.random() for i in range(0, 200_000, 2)}
    table.presplit([{"id": i} for i in rows], 16 * len(rows))
    table.write([{"id": i, "x": x} for i, x in rows.items()])

    def run(rows, floor=0.3, snapshot=None):
        submitted = table.submit(job, {"floor": floor}, snapshot=snapshot)
        expected = job([SimpleNamespace(id=i, x=rows[i]) for i in sorted(rows)], floor)
        assert submitted.result() == expected
        return submitted.receipt["snapshot"], submitted.receipt["passes"][0]["chunks"].get("reused")

    assert run(rows)[1] is None
    reuses = []
    for step in range(12):
        before = dict(rows)
        snapshot, _ = run(rows)
        key = rng.randrange(200_000)
        if step % 3 == 0:
            table.delete([(key & ~1,)])
            rows.pop(key & ~1, None)
        else:
            rows[key] = 100 * rng.random()
            table.write([{"id": key, "x": rows[key]}])
        reuses.append(run(rows)[1])
        run(before, snapshot=snapshot)
    assert any(reuses)
    assert run(rows, floor=0.4)[1] is None
