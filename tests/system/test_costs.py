"""A receipt says what a record cost, and which lines called CPython or allocated."""

import ipaddress
import itertools
import re

import chunkwise
import pytest

RECORDS = 5_000
_firsts = itertools.count(0, RECORDS)


def private_share(records):
    count = 0
    for r in records:
        count += r.id % 2
        count += ipaddress.ip_address(r.id * 40_503).is_private
        count += len(list(range(r.id % 50, 100)))
    return count


def never_ends(records):
    while True:
        private_share(records)


@pytest.fixture
def ids(table):
    """New ones for each test, since a worker remembers what CPython said of earlier ones."""
    first = next(_firsts)
    return table({"id": "int"}, "id", [{"id": first + i} for i in range(RECORDS)])


def line_of(offset):
    return private_share.__code__.co_firstlineno + offset


def test_each_costly_line_is_named(ids):
    job = ids.submit(private_share)
    job.result()
    costs = job.receipt["passes"][0]["costs"]
    lines = {line["line"]: line for line in costs["lines"]}
    assert (costs["records"], costs["python_records"]) == (RECORDS, 0)
    assert costs["nanoseconds"] > 0 and costs == job.receipt["costs"]
    assert lines[line_of(4)]["python_calls"] == 2 * RECORDS
    assert lines[line_of(5)]["allocated_bytes"] > 400 * RECORDS
    assert line_of(3) not in lines
    assert f"ns a record; line {line_of(4)} calls CPython 2.00 times" in costs["text"]


def test_explain_marks_them(ids):
    lines = ids.explain(private_share).splitlines()
    below = lines[1 + next(i for i, line in enumerate(lines) if "is_private" in line) :]
    assert any("^ calls CPython 2.00 times" in line for line in below[:3])


def test_a_job_that_timed_out_names_them_too(ids):
    job = ids.submit(never_ends, timeout=3)
    cause = f"timeout of 3 s.*ns a record; line {line_of(4)} calls CPython"
    with pytest.raises(chunkwise.Error, match=cause):
        job.result()
    assert job.receipt["costs"]["records"] >= RECORDS


def cheap_then_costly(records):
    total = sum(r.id for r in records)
    found = 0
    for r in records:
        n = total + r.id
        while n >= 0:
            n = (n * 31 + 7) % 1_000_003
        found += n
    return found


def test_a_timeout_tells_the_last_round_from_the_average(ids):
    with pytest.raises(chunkwise.Error, match="over 2 rounds; in the last, .* no finished piece"):
        ids.submit(cheap_then_costly, timeout=5).result()


def test_a_job_that_timed_out_names_the_loop_that_it_was_in(ids):
    line = cheap_then_costly.__code__.co_firstlineno + 3
    with pytest.raises(chunkwise.Error, match=rf"timeout of 2 s.*line {line}\b"):
        ids.submit(cheap_then_costly, timeout=2).result()


STUCK_JOBS = """
def again_and_again(records):
    total = sum(r.id for r in records)
    while True:
        for r in records:
            total += r.id % 7

def afterwards(records):
    total = sum(r.id for r in records)
    while True:
        total += 1

def in_order(records):
    total = sum(r.id for r in records)
    for r in records:
        print(end="")
        total = int(str(total * 3 + r.id)[-6:])
        while repr(globals()):
            pass
"""


@pytest.mark.parametrize(
    "function, line, text",
    [
        ("again_and_again", 5, r"line 5 of \S+, which had taken \S+ s at \d+ ns a record"),
        ("afterwards", 9, "last loop was at line 9 .* read nothing for"),
        ("in_order", 15, "line 15 .* records in order"),
    ],
)
def test_it_gives_that_loop_s_cost_in_the_error_and_the_receipt(ids, function, line, text):
    job = ids.submit(chunkwise.Source(STUCK_JOBS, function), timeout=3)
    with pytest.raises(chunkwise.Error, match=text):
        job.result()
    assert job.receipt["last_loop"]["line"] == line


def test_the_command_line_names_that_loop_too(shared_cluster, ids, tmp_path):
    (tmp_path / "stuck.py").write_text(STUCK_JOBS)
    line = ["run", f"{tmp_path}/stuck.py:again_and_again", "--table", ids.name, "--timeout", 3]
    said = shared_cluster.command(*line, check=False).stderr
    assert re.search(r"line 5 of \S*stuck.py, which had taken .* ns a record", said)


def test_the_command_line_gives_the_time_of_passes_and_of_the_driver(shared_cluster, ids, tmp_path):
    file = tmp_path / "jobs.py"
    file.write_text(
        "def f(rows):\n    n = sum(r.id for r in rows)\n    return pow(n, 7**1000, 11**5000) % 2\n"
    )
    said = shared_cluster.command("run", f"{file}:f", "--table", ids.name, "--receipt").stderr
    assert re.search(r"line 2: .* nodes, [\d.]+ ms", said) and "the driver worked alone for" in said


def subtracts(records):
    left = set(range(20_000))
    for r in records:
        left -= {r.id % 9_000}
    return len(left)


def toggles(records):
    odd = set()
    for r in records:
        odd ^= {r.id % 4_000}
    return len(odd)


def compares(records):
    known = set(range(20_000))
    return sum(known.isdisjoint([r.id * 7]) + known.issubset([r.id]) for r in records)


@pytest.mark.parametrize("function", [subtracts, toggles, compares])
def test_a_small_operand_does_not_copy_a_large_set(ids, function):
    job = ids.submit(function)
    assert job.result() == function(ids.scan())
    costs = job.receipt["costs"]
    assert costs["records"] >= RECORDS and costs["python_records"] == 0
    assert sum(line["allocated_bytes"] for line in costs["lines"]) < 2_000 * RECORDS
