"""A job that cannot fit in job_memory_bytes is told which variable is to blame."""

import pytest

import chunkwise


def grows_in_the_driver(rows):
    few, labels = [1, 2, 3], {}
    for n in range(10**9):
        labels[n] = f"{n:0200}"
    return few


def carries_on_regardless(rows):
    blocks = []
    for size in (10**11, 10**6):
        try:
            blocks.append(bytearray(size))
        except MemoryError:
            pass
    return len(blocks)


def returns_regardless(rows):
    try:
        return len(bytearray(10**11))
    except MemoryError:
        return 0


def grows_in_a_pass(rows):
    report = {"lines": []}
    for r in rows:
        report["lines"].append(str(r.n).ljust(10_000, "."))
    return len(report["lines"])


def test_the_error_names_what_is_too_large_and_cannot_be_caught(start_cluster):
    db = start_cluster(1, workers=1, job_memory_bytes="64M").connect()
    table = db.create_table("numbers", {"n": "int"}, "n")
    table.load({"n": n} for n in range(20_000))
    for job, words in [
        (grows_in_the_driver, r"\(64 MiB\) on one node: at line 1[01], `labels` takes about"),
        (carries_on_regardless, "job_memory_bytes"),
        (returns_regardless, "job_memory_bytes"),
        (grows_in_a_pass, "`report"),
    ]:
        with pytest.raises(chunkwise.LimitExceeded, match=words):
            table.run(job)
    assert table.run(lambda rows: sum(r.n for r in rows)) == sum(range(20_000))
