"""Reading a few records again and again does not take a pass each time."""

import bisect
import random
from collections.abc import Callable
from typing import Any

import pytest


def rounds(job: Any) -> int:
    return sum(each["rounds"] for each in job.receipt["passes"])


@pytest.fixture
def table_of(table: Any) -> Callable[[int], Any]:
    def make(size: int) -> Any:
        made = table({"n": "int"}, "n")
        made.load({"n": n} for n in range(size))
        return made

    return make


def busy_places(_: Any, big: Any) -> int:
    total = 0
    for _ in range(25):
        for place in range(2000, len(big), 8000):
            for _ in range(1100):
                total += big[place].n
    draw = random.Random(1)
    return total + bisect.bisect(big, draw.randrange(len(big)), key=lambda r: r.n)


def test_the_busiest_windows_are_kept(table_of: Any) -> None:
    big = table_of(170_000)
    job = table_of(1).submit(busy_places, {"big": big})
    assert job.result() == busy_places([], list(big.scan()))
    assert rounds(job) < 200


def inner_loop(rows: Any, rates: Any) -> int:
    total = 0
    for t in rows:
        for r in rates:
            if r.n == t.n % 8:
                total += t.n * r.n
    return total


def inner_search(rows: Any, rates: Any) -> int:
    def rate(n: int) -> Any:
        for r in rates:
            if r.n == n:
                return r.n

    return sum(t.n * rate(t.n % 8) for t in rows)


def inner_models(rows: Any, rates: Any) -> Any:
    early = iter(rates)
    first = next(early).n
    found = [sum(i * r.n for i, r in enumerate(rates) if r.n < t.n % 9) for t in rows]
    return first, found, [r.n for r in early]


def inner_copy(rows: Any, rates: Any) -> int:
    def rate(n: int) -> Any:
        for r in list(rates):
            if r.n == n:
                return r.n

    return sum(t.n * rate(t.n % 8) for t in rows)


@pytest.mark.parametrize("function", [inner_loop, inner_search, inner_models, inner_copy])
def test_loops_over_a_short_second_table_take_no_pass_each(table_of: Any, function: Any) -> None:
    own, rates = table_of(600), table_of(8)
    job = own.submit(function, {"rates": rates})
    assert job.result() == function(list(own.scan()), list(rates.scan()))
    assert rounds(job) < 200
    assert sum(each["records"] for each in job.receipt["passes"]) < 2000


def short_slices(rows: Any) -> Any:
    found = [[r.n for r in rows[i - 3 : i]] for i in range(1800, 2200)]
    odd = rows[2005:1995:-3], rows[-3:], rows[5000:5000], rows[4000 : 4001 : 10**30]
    return found, [[r.n for r in part] for part in odd]


def short_slices_of_second(_: Any, big: Any) -> Any:
    return short_slices(big)


@pytest.mark.parametrize("size", [30_000, 170_000])
def test_short_slices_take_no_pass_each(table_of: Any, size: int) -> None:
    big = table_of(size)
    expected = short_slices(list(big.scan()))
    for job in big.submit(short_slices), table_of(1).submit(short_slices_of_second, {"big": big}):
        assert job.result() == expected
        assert rounds(job) < 100


def sweep(_: Any, loans: Any) -> list[int]:
    return [sum(k * loan.n for loan in loans) for k in range(40)]


def sweep_by_table(scenarios: Any, loans: Any) -> list[int]:
    return [sum(k * loan.n for loan in loans) for k in (each.n for each in scenarios)]


@pytest.mark.parametrize("function, size", [(sweep, 10), (sweep, 5000), (sweep_by_table, 5000)])
def test_every_loop_of_a_sweep_is_a_pass(table_of: Any, function: Any, size: int) -> None:
    own, loans = table_of(40), table_of(size)
    job = own.submit(function, {"loans": loans})
    assert job.result() == function(list(own.scan()), list(loans.scan()))
    split = [each for each in job.receipt["passes"] if each["mode"] == "parallel"]
    assert sum(each["records"] for each in split) >= 40 * size


def peeks(docs: Any) -> list[list[int]]:
    return [[int(d.text) for d in docs[i : i + 3]] for i in range(1500, len(docs), 1000)]


def test_short_slices_do_not_keep_a_table_that_does_not_fit(start_cluster: Any) -> None:
    db = start_cluster(1, workers=2, node_memory_bytes="1G", job_memory_bytes="128M").connect()
    docs = db.create_table("docs", {"n": "int", "text": "str"}, "n")
    docs.load({"n": n, "text": f"{n:04000}"} for n in range(40_000))
    assert docs.run(peeks) == [[i, i + 1, i + 2] for i in range(1500, 40_000, 1000)]


def find_in_copy(rows: Any, n: int) -> int:
    rows = list(rows)
    return rows[bisect.bisect_left(rows, n, key=lambda r: r.n)].n


def search_copies(_: Any, big: Any) -> list[int]:
    return [find_in_copy(big, n) for n in range(0, 170_000, 17_000)]


@pytest.mark.known_issue("hang-889", raises=AssertionError)
def test_lookups_in_copies_of_a_table_do_not_take_many_passes_each(table_of: Any) -> None:
    job = table_of(1).submit(search_copies, {"big": table_of(170_000)})
    if job.result() != list(range(0, 170_000, 17_000)):
        pytest.fail("the answer is not CPython's")
    assert rounds(job) < 100


def lags(_: Any, big: Any) -> list[int]:
    return [sum(big[i].n * big[i + k].n for i in range(2000, 14_000)) for k in range(30)]


def test_repeated_sweeps_by_index_keep_their_windows(table_of: Any) -> None:
    big = table_of(170_000)
    job = table_of(1).submit(lags, {"big": big})
    assert job.result() == lags([], list(big.scan()))
    assert rounds(job) < 150


def epochs(_: Any, big: Any) -> list[int]:
    return [sum(big[i : i + 256][k].n for i in range(0, 10_000, 256)) for k in range(30)]


def test_repeated_sweeps_by_slice_keep_their_windows(table_of: Any) -> None:
    big = table_of(30_000)
    job = table_of(1).submit(epochs, {"big": big})
    assert job.result() == epochs([], list(big.scan()))
    assert rounds(job) < 150


def rolling(_: Any, docs: Any) -> list[int]:
    return [sum(docs[i : i + 20][0].n for i in range(0, len(docs), 10)) for _ in range(2)]


def test_sweeps_by_slice_do_not_keep_a_table_that_does_not_fit(start_cluster: Any) -> None:
    db = start_cluster(1, workers=2, node_memory_bytes="1G", job_memory_bytes="128M").connect()
    own, docs = (db.create_table(name, {"n": "int", "text": "str"}, "n") for name in "ab")
    docs.load({"n": n, "text": f"{n:04000}"} for n in range(40_000))
    assert own.run(rolling, docs=docs) == [sum(range(0, 40_000, 10))] * 2


def searches(_: Any, shops: Any) -> list[int]:
    return [next(s.n for s in shops if s.n >= n % 9) for n in range(1500)]


@pytest.mark.known_issue("hang-918", raises=AssertionError)
def test_searches_that_end_early_do_not_take_a_pass_each(table_of: Any) -> None:
    job = table_of(1).submit(searches, {"shops": table_of(5000)})
    if job.result() != [n % 9 for n in range(1500)]:
        pytest.fail("the answer is not CPython's")
    assert rounds(job) < 1200
