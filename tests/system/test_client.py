"""The Python client against a real cluster."""

import collections
import dataclasses
import datetime
import decimal
import itertools
import json
import math
import os
import random
import re
import socket
import subprocess
import sys
import time
import traceback
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import chunkwise
import pandas
import pytest

NUMBERS = {"id": "int", "x": "float"}
EVERY_TYPE = {
    "id": "int",
    "n": "int?",
    "x": "float",
    "s": "str?",
    "b": "bool?",
    "raw": "bytes",
    "at": "timestamp?",
    "price": "decimal?",
}


def numbers(count, start=0):
    return [{"id": i, "x": i / 10} for i in range(start, start + count)]


def ids(records):
    return [record.id for record in records]


def test_every_type_comes_back_as_written(table):
    at = datetime.datetime(2026, 1, 2, 3, 4, 5, 6, tzinfo=datetime.timezone.utc)
    rows = [
        dict(zip(EVERY_TYPE, [-(2**63), 2**63 - 1, -0.0, "送\0金", True, b"\0\xff", at, None])),
        dict(zip(EVERY_TYPE, [2, None, math.inf, None, None, b"", None, decimal.Decimal("1.50")])),
    ]
    t = table(EVERY_TYPE, "id", rows)
    assert repr(list(t.scan())) == repr(rows)
    assert t.get(2) == rows[1] and t.get(2).price.as_tuple().exponent == -2
    assert t.get(3) is None
    in_job = t.run(lambda t: [(r.n, r.x, r.s, r.b, r.raw, r.at, r.price) for r in t])
    assert repr(in_job) == repr([tuple(row.values())[1:] for row in rows])


@pytest.mark.parametrize(
    "kind, values",
    [
        ("str", ["", "a", "a\0", "é"]),
        ("bytes", [b"", b"\0", b"\xff"]),
        ("float", [-math.inf, -1.5, 0.0, math.inf]),
        ("bool", [False, True]),
        ("decimal", [decimal.Decimal("-2"), decimal.Decimal("0.5"), decimal.Decimal("10")]),
        ("timestamp", [datetime.datetime(y, 1, 1, tzinfo=datetime.UTC) for y in (1, 1970, 9999)]),
    ],
)
def test_any_type_can_be_the_key(table, kind, values):
    t = table({"k": kind}, "k", [{"k": value} for value in reversed(values)])
    assert [record.k for record in t.scan()] == values
    assert [t.get(value).k for value in values] == values
    t.delete([values[0]])
    assert [record.k for record in t.scan()] == values[1:]


def test_overwrites_deletes_and_snapshots(table):
    t = table({"a": "int", "b": "str", "v": "int"}, ("a", "b"))
    first = t.write([{"a": a, "b": b, "v": 0} for a in range(3) for b in "xy"])
    t.write([{"a": 1, "b": "x", "v": 1}, {"a": 1, "b": "x", "v": 2}])
    last = t.delete([(0, "x"), {"a": 2, "b": "y"}, (9, "z")])
    assert first.records == 6 and last.snapshot > first.snapshot
    assert [tuple(r.values()) for r in t.scan(prefix=1)] == [(1, "x", 2), (1, "y", 0)]
    assert list(t.scan(["a"], start=(1, "y"), before=3)) == [{"a": 1}, {"a": 2}]
    assert t.get((0, "x"), snapshot=first.snapshot).v == 0
    assert t.submit(len, snapshot=first.snapshot).result() == 6
    assert t.run(len) == 4


def test_a_scan_of_many_pages_reads_one_snapshot(table):
    t = table(NUMBERS, "id", numbers(70_000))
    records = t.scan()
    t.delete(range(69_000, 70_000))
    assert ids(records) == list(range(70_000))


def test_a_data_frame_with_missing_values(table):
    t = table({"id": "int", "n": "int?", "x": "float", "y": "float?", "s": "str?"}, "id")
    frame = pandas.DataFrame(
        {"id": [1, 2], "n": [5, None], "x": [0.5, None], "y": [None, 2.5], "s": ["é", None]}
    )
    t.write(frame.set_index("id"))
    assert repr([list(record.values()) for record in t.scan()]) == repr(
        [[1, 5, 0.5, None, "é"], [2, None, math.nan, 2.5, None]]
    )


def test_load_is_all_or_nothing(table, tmp_path):
    t = table(NUMBERS, "id")
    with pytest.raises(chunkwise.InvalidInput, match="'x' of record 5001"):
        t.load([*numbers(5000), {"id": -1, "x": "five"}])
    assert t.run(len) == 0
    assert t.load(iter(numbers(5000))).records == 5000
    (tmp_path / "more.csv").write_text("id,x\n5000,1.5\n")
    (tmp_path / "more.jsonl").write_text(json.dumps({"id": 5001, "x": 2.5}))
    assert t.load([tmp_path / "more.csv", tmp_path / "more.jsonl"]).records == 2
    assert ids(t.scan()) == list(range(5002))


@pytest.mark.parametrize(
    "row, message",
    [
        ({"k": 1.0, "n": "7"}, "column 'n' of record 2: '7' is of type str"),
        ({"k": 1.0, "n": True}, "column 'n' of record 2: True is of type bool"),
        ({"k": 1.0, "n": 2**63}, "does not fit in 64 bits"),
        ({"k": 1.0, "m": 1}, "unknown column 'm'"),
        ({"n": 1}, "column 'k' of record 2 is missing"),
        ({"k": math.nan, "n": 1}, "key column 'k' is NaN"),
    ],
)
def test_a_bad_record_is_named_and_nothing_is_written(table, row, message):
    t = table({"k": "float", "n": "int"}, "k")
    with pytest.raises(chunkwise.InvalidInput, match=message):
        t.write([{"k": 0.0, "n": 0}, row])
    assert list(t.scan()) == []


def test_an_oversized_batch_is_refused(table):
    t = table({"id": "int", "blob": "bytes"}, "id")
    with pytest.raises(chunkwise.InvalidInput, match="limit"):
        t.write([{"id": i, "blob": bytes(1 << 20)} for i in range(170)])
    assert list(t.scan()) == []


def test_tables_are_made_listed_and_dropped(db):
    db.create_table("managed", NUMBERS, "id")
    with pytest.raises(chunkwise.InvalidInput, match="managed"):
        db.create_table("managed", NUMBERS, "id")
    with pytest.raises(chunkwise.InvalidInput, match="unknown type 'integer'"):
        db.create_table("other", {"id": "integer"}, "id")
    assert db.table("managed").columns == NUMBERS
    assert "managed" in [t.name for t in db.tables()]
    db.drop_table("managed")
    with pytest.raises(chunkwise.InvalidInput, match="managed"):
        db.table("managed")


def test_connecting_by_address_needs_the_token(shared_cluster):
    address = shared_cluster.nodes[0]["address"]
    with chunkwise.connect([address], token=shared_cluster.token) as db:
        assert len(db.status()["nodes"]) == 3
    with pytest.raises(chunkwise.Denied):
        chunkwise.connect(address, token="wrong")


@dataclasses.dataclass
class Summary:
    tally: collections.Counter
    big: int


THRESHOLD = 0.35


def is_large(record):
    return record.x > THRESHOLD


def test_a_job_brings_its_helpers_and_returns_its_types(table, capsys):
    def job(t, power):
        print("seen", len(t))
        tally = collections.Counter(is_large(r) for r in t)
        return Summary(tally, 7**power), {3, 4}, math.nan, max(t, key=lambda r: r.x)

    submitted = table(NUMBERS, "id", numbers(10)).submit(job, {"power": 50})
    summary, members, nan, record = submitted.result()
    assert summary == Summary(collections.Counter({False: 4, True: 6}), 7**50)
    assert type(summary.tally) is collections.Counter and list(summary.tally) == [False, True]
    assert members == {3, 4} and math.isnan(nan) and (record.id, record.x) == (9, 0.9)
    assert capsys.readouterr().out == "seen 10\n"
    assert {"plan", "total"} <= submitted.receipt["seconds"].keys()


SCRIPT = """
import collections, dataclasses, enum, functools, sys
import chunkwise

LIMIT = float(sys.argv[3])
Pair = collections.namedtuple("Pair", "size count")

class Size(enum.Enum):
    SMALL = 1
    LARGE = 2

@dataclasses.dataclass
class Rule:
    limit: float

    def size(self, record):
        return Size.LARGE if record.x > self.limit else Size.SMALL

class TooFew(Exception):
    pass

@functools.cache
def half(n):
    return n // 2

def job(t, rule=Rule(LIMIT), least=0):
    if len(t) < least:
        raise TooFew(len(t))
    sizes = collections.defaultdict(int)
    for r in t:
        sizes[rule.size(r)] += half(r.id)
    return [Pair(*item) for item in sizes.items()], sizes, rule

t = chunkwise.connect(sys.argv[1]).table(sys.argv[2])
assert t.run(job) == job(list(t.scan()))
assert t.run(job, rule=Rule(0.1)) == job(list(t.scan()), Rule(0.1))
try:
    t.run(job, least=99)
except TooFew as error:
    print(error.args)
"""


@pytest.mark.parametrize("from_file", [True, False])
def test_a_script_sends_its_own_classes(table, db, tmp_path, from_file):
    t = table(NUMBERS, "id", numbers(10))
    (tmp_path / "script.py").write_text(SCRIPT)
    program = [tmp_path / "script.py"] if from_file else ["-c", SCRIPT]
    environment = {**os.environ, "PYTHONPATH": str(Path(chunkwise.__file__).parents[1])}
    line = [sys.executable, *program, db.folder, t.name, "0.45"]
    ran = subprocess.run(line, env=environment, capture_output=True, text=True)
    assert (ran.stderr, ran.stdout) == ("", "(10,)\n")


def test_a_jobs_exception_has_its_lines_and_a_receipt(table):
    def job(t):
        total = 0
        for r in t:
            total += 100 // (r.id - 3)
        return total

    submitted = table(NUMBERS, "id", numbers(10)).submit(job)
    with pytest.raises(ZeroDivisionError, match="by zero") as caught:
        submitted.result()
    assert traceback.extract_tb(caught.tb)[-1].line == "total += 100 // (r.id - 3)"
    assert submitted.receipt["passes"][0]["line"] == job.__code__.co_firstlineno + 2


def test_jobs_that_cannot_run_say_why(table):
    def forever(t):
        while True:
            pass

    t = table(NUMBERS, "id", numbers(3))
    with pytest.raises(chunkwise.Refused, match="line"):
        t.run(lambda t: random.random())
    with pytest.raises(chunkwise.Refused, match="line"):
        t.run(lambda t: time.time())
    with pytest.raises((chunkwise.InvalidInput, SyntaxError), match="line 1"):
        t.run(chunkwise.Source("def f(t) return 1", "f"))
    with pytest.raises(chunkwise.LimitExceeded):
        t.submit(forever, timeout=1).result()
    cancelled = t.submit(forever)
    cancelled.cancel()
    with pytest.raises(chunkwise.Error, match="cancelled"):
        cancelled.result()


def test_explain_shows_the_analysts_lines(table):
    def job(t):
        count = 0
        for r in t:
            count += is_large(r)
        return count

    assert "count += is_large(r)" in table(NUMBERS, "id", numbers(3)).explain(job)


def test_threads_share_a_connection(table):
    t = table(NUMBERS, "id")

    def write_and_read(start):
        t.write(numbers(5, start))
        return t.run(lambda t: [r.id for r in t if start <= r.id < start + 5])

    with ThreadPoolExecutor(8) as pool:
        assert sum(pool.map(write_and_read, range(0, 200, 5)), []) == list(range(200))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_client_moves_on_from_a_failed_node(start_cluster, fault):
    cluster = start_cluster(3)
    t = cluster.connect().create_table("t", NUMBERS, "id")
    t.write(numbers(1))
    getattr(cluster, fault)(0)
    for count in range(1, 7):
        t.write(numbers(1, count))
        assert t.run(len) == count + 1


def test_without_a_majority_nothing_is_answered(start_cluster):
    cluster = start_cluster(3)
    t = cluster.connect().create_table("t", NUMBERS, "id")
    t.write(numbers(1))
    cluster.kill(0, 1)
    with pytest.raises((chunkwise.Unavailable, chunkwise.OutcomeUnknown)) as failed:
        t.write(numbers(2, 1), timeout=2)
    with pytest.raises(chunkwise.Unavailable):
        t.submit(len, timeout=2).result()
    cluster.up()
    assert t.run(len) in ((1, 3) if failed.type is chunkwise.OutcomeUnknown else (1,))


def test_a_local_cluster_leaves_nothing_behind():
    with chunkwise.local(nodes=1) as db:
        t = db.create_table("t", NUMBERS, "id")
        t.write(numbers(3))
        assert t.run(len) == 3
    assert not db.folder.exists()


def settings_of_the_interpreter(records):
    digits = spaces = warned = 0
    usual = json.JSONEncoder.item_separator
    json.JSONEncoder.item_separator = ","
    for r in records:
        spaces += json.dumps([r.id, 1]).count(" ")
    json.JSONEncoder.item_separator = usual
    yield spaces
    sys.set_int_max_str_digits(0)
    for r in records:
        try:
            digits += int("1" * (4400 + r.id)) % 2
        except ValueError:
            pass
    yield digits
    warnings.simplefilter("error")
    for r in records:
        try:
            re.findall("[[a]" + str(r.id), "")
        except FutureWarning:
            warned += 1
    yield warned


@pytest.mark.parametrize("count", [1, 2, 3])
def test_workers_never_miss_a_change_to_the_interpreter(table, count):
    def job(records, count):
        return list(itertools.islice(settings_of_the_interpreter(records), count))

    numbers = table({"id": "int"}, ["id"])
    numbers.write([{"id": i} for i in range(20)])
    assert numbers.run(job, count=count) == [0, 20, 20][:count]


def test_no_token_leaves_the_machine_without_tls(monkeypatch):
    monkeypatch.setattr(chunkwise.transport, "_is_loopback", lambda host: False)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(chunkwise.Denied, match="needs TLS"):
            chunkwise.connect(address, token="secret").status()
        with listener.accept()[0] as connection:
            assert connection.recv(100) == b""
