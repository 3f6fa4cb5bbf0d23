"""Polars and DuckDB read a table at one snapshot, the newest, under the schema that they have."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest

import chunkwise

pyarrow, polars, duckdb = map(pytest.importorskip, ["pyarrow", "polars", "duckdb"])

TOTAL = "select sum(usd) from accounts"
TWICE = "select (select usd from accounts where id = 0) + (select max(usd) from accounts where id)"
WALK = """with recursive walk(id, usd) as (select 0, 0::decimal(9, 2) union all
    select id + 1, walk.usd + accounts.usd from walk join accounts using (id))
    select usd from walk where id = 2"""


@pytest.fixture
def accounts(table):
    rows = [{"id": 0, "usd": Decimal("50.00")}, {"id": 1, "usd": Decimal("50.00")}]
    return table({"id": "int", "usd": "decimal"}, "id", rows)


@pytest.fixture
def busy(accounts, monkeypatch):
    """Money moves between its records before each stream is opened. Their total stays 100."""
    opened, moves = accounts._streams.open, iter(range(1, 10**6))

    def open_after_a_transfer(*arguments):
        moved = Decimal(next(moves)) / 100
        amounts = Decimal("50.00") - moved, Decimal("50.00") + moved
        accounts.write([{"id": place, "usd": usd} for place, usd in enumerate(amounts)])
        return opened(*arguments)

    monkeypatch.setattr(accounts._streams, "open", open_after_a_transfer)
    return accounts


def connect(accounts, threads=4):
    sql = duckdb.connect(config={"threads": threads})
    sql.register("accounts", accounts)
    return sql


def answer(sql, query):
    try:
        return sql.execute(query).fetchone()[0]
    except duckdb.Error as error:
        assert "to_arrow()" in str(error)
        return None


def test_readers_see_later_writes_with_other_places_and_columns(accounts):
    viewing, total = connect(accounts), Decimal(100)
    for key, late in enumerate(map(Decimal, ["0.5", "0.125", "1E+20", "0.00001"]), 2):
        accounts.write([{"id": key, "usd": late}])
        accounts.add_column(f"note{key}", "str")
        total += late
        frame = polars.DataFrame(accounts)
        assert (frame["usd"].sum(), frame.columns) == (total, list(accounts.columns))
        assert answer(viewing, TOTAL) == total  # Its result stays open.
        assert duckdb.sql(TOTAL).fetchall() == duckdb.execute(TOTAL).fetchall() == [(total,)]
        assert pyarrow.table(accounts).equals(accounts.to_arrow())


@pytest.mark.parametrize("threads", [1, 4])
def test_a_query_reads_one_snapshot(busy, threads):
    sql = connect(busy, threads)
    assert [answer(sql, TWICE) for _ in range(5)] == [100] * 5


def test_results_that_stay_open_hold_nobody_back(accounts):
    results = []
    for number in range(3):
        accounts.write([{"id": 0, "usd": Decimal(f"{number}.00")}])
        results.append(connect(accounts).execute(TWICE))
        assert results[-1].fetchone() == (50 + number,)


def test_a_prepared_statement_is_right_or_fails(accounts):
    sql = connect(accounts)
    sql.execute(f"prepare total as {TOTAL}")
    for late, wanted in ("0.25", "100.25"), ("0.5", "100.5"), ("0.125", None), ("7", "107"):
        accounts.write([{"id": 2, "usd": Decimal(late)}])
        for _ in range(3):
            sql.execute("begin")
            assert answer(sql, "execute total") == (wanted and Decimal(wanted))
            sql.execute("rollback")


@pytest.mark.parametrize("query", [WALK, "execute twice"], ids=["recursive", "prepared"])
def test_scans_that_cannot_be_told_apart_fail_only_after_a_change(accounts, request, query):
    sql = connect(accounts)
    if query != WALK:
        sql.execute(f"prepare twice as {TWICE}")
    assert [answer(sql, query) for _ in range(2)] == [100, 100]
    request.getfixturevalue("busy")
    assert answer(sql, query) in (100, None)


@pytest.mark.known_issue("promise-2291", raises=AssertionError)
def test_a_statement_is_prepared_and_executed_from_one_line(busy):
    sql = connect(busy)
    queries = f"prepare total as {TOTAL}", "execute total", "execute total"
    try:
        answers = [sql.execute(query).fetchall() for query in queries]
    except duckdb.Error as error:
        answers = [error]
    assert answers[1:] == [[(100,)]] * 2


@pytest.mark.known_issue("wrong-2200", raises=AssertionError)
def test_a_prepared_recursive_query_reads_one_snapshot(busy):
    sql = connect(busy)
    sql.execute(f"prepare walk as {WALK}")
    assert answer(sql, "execute walk") in (100, None)


def test_a_result_that_is_fetched_later_is_of_one_snapshot(table):
    accounts = table({"id": "int"}, "id")
    accounts.load(pyarrow.table({"id": range(300_000)}))
    result = connect(accounts).execute("from accounts union all select -id from accounts")
    accounts.delete([5])
    try:
        assert sum(each for each, in result.fetchall()) == 0
    except duckdb.Error as error:
        assert "to_arrow()" in str(error)


@pytest.mark.parametrize("threads", [1, 4])
def test_threads_share_a_table(busy, threads):
    def ask(query):
        return {answer(connect(busy, threads), query) for _ in range(10)}

    with ThreadPoolExecutor(3) as pool:
        assert set().union(*pool.map(ask, [TOTAL] * 3)) == {100}
        assert set().union(*pool.map(ask, [TWICE] * 3)) <= {100, None}


def test_too_many_digits_are_refused_by_name(accounts):
    accounts.write([{"id": 2, "usd": Decimal("1E-40")}])
    with pytest.raises(chunkwise.InvalidInput, match="'usd' needs over 38 digits"):
        polars.DataFrame(accounts)
    with pytest.raises(Exception, match="'usd' needs over 38 digits"):
        duckdb.connect().sql(TOTAL)


def test_python_ends_well_with_a_result_open(shared_cluster, accounts):
    program = (
        "import chunkwise, duckdb, sys; t = chunkwise.connect(sys.argv[1]).table(sys.argv[2]);"
        "duckdb.execute('prepare p as from t'); print(duckdb.execute('from t').fetchone()[0])"
    )
    words = [sys.executable, "-c", program, shared_cluster.connect().folder, accounts.name]
    done = subprocess.run(words, capture_output=True, text=True)
    assert (done.returncode, done.stdout, done.stderr) == (0, "0\n", "")
