"""`len`, `head`, `sample`, the record on an exception, and what the audit keeps of a job."""

import hashlib
import json
import random
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from decimal import Decimal

import pytest
from test_http import Api

import chunkwise

WHEN = datetime(2026, 1, 1, tzinfo=UTC)
COLUMNS = {"account": "int", "n": "int", "value": "decimal", "at": "timestamp", "parts": "int"}
ROWS = [
    {"account": i // 3, "n": i % 3, "value": Decimal(i) / 4, "at": WHEN, "parts": abs(i - 20_000)}
    for i in range(30_000)
]


@pytest.fixture(scope="module")
def txns(shared_cluster):
    table = shared_cluster.connect().create_table("tried", COLUMNS, ("account", "n"))
    table.presplit([{"account": account, "n": 0} for account in range(10_000)], 2 << 20)
    table.load(ROWS[::2])
    table.write(ROWS[1::2] + [ROWS[0] | {"account": -1}])
    table.delete([(-1, 0)])
    return table


def keys(records):
    return [(r.account, r.n) for r in records]


def sizes(records, whole, other):
    return len(records), len(whole), sum(1 for _ in other)


def test_len_and_head(shared_cluster, txns, table):
    assert len(txns) == len(ROWS)
    for n in 0, 1, 12_345, 10**9:
        assert txns.head(n) == ROWS[:n]
    assert txns.head(1, ["n"], start=(7, 2)) == [{"n": 2}]
    empty = table({"n": "int"}, "n")
    assert (len(empty), empty.head(), bool(empty)) == (0, [], True)
    assert shared_cluster.command("count", "tried").stdout == "30000\n"
    lines = shared_cluster.command("head", "tried", "-n", 2).stdout.splitlines()
    assert [json.loads(line)["n"] for line in lines] == [0, 1]


def test_a_sample_has_whole_accounts_and_is_the_same_everywhere(shared_cluster, txns):
    sample = txns.sample(0.1)
    txns.run(keys)  # So that there are deltas.
    picked = keys(sample.scan())
    accounts = sorted({account for account, _ in picked})
    assert picked == [(account, n) for account in accounts for n in range(3)]
    assert 900 < len(accounts) < 1100
    assert sample.run(keys) == sample.submit(keys).result() == picked
    assert len(sample) == len(picked) and keys(sample.head(4)) == picked[:4]
    assert set(keys(txns.sample(0.01).scan())) < set(picked)
    other = txns.sample(0.1, seed=1)
    assert len(set(keys(other.scan())) & set(picked)) < len(picked) / 5
    assert sample.run(sizes, whole=txns, other=other) == (len(picked), len(ROWS), len(other))
    assert (len(txns.sample(0)), len(txns.sample(1))) == (0, len(ROWS))
    assert shared_cluster.command("count", "tried", "--sample", 0.1).stdout == f"{len(picked)}\n"
    count = "count", "tried", "--sample", 0.1, "--seed"
    counts = [shared_cluster.command(*count, seed).stdout for seed in (-1, 2**64 - 1, 0)]
    assert counts[0] == counts[1] != counts[2]
    assert len(txns.run(keys)) == len(ROWS)


@pytest.mark.parametrize(
    "kind, make", [("str", str), ("decimal", Decimal), ("float", float), ("int", int)]
)
def test_a_seed_picks_the_same_values_in_every_table_and_release(table, kind, make):
    first = table({"k": kind}, "k", [{"k": make(i)} for i in range(100)])
    second = table(
        {"k": kind, "n": "int"}, ("k", "n"), [{"k": make(i), "n": i} for i in range(100)]
    )
    expected = {
        "str": [4, 9, 29, 30, 37, 61],
        "decimal": [49, 56, 63],
        "float": [48, 67, 83, 91, 99],
        "int": [0, 46, 60],
    }[kind]
    for each in first, second:
        assert sorted(int(r.k) for r in each.sample(0.05, seed=7).scan()) == expected


def test_bad_samples_and_heads_are_refused(shared_cluster, txns):
    for arguments in (-0.1,), (1.5,), (float("nan"),), ("0.1",), (0.1, -1), (0.1, 0.5):
        with pytest.raises(chunkwise.InvalidInput):
            txns.sample(*arguments)
    for n in -1, 1.5, None:
        with pytest.raises(chunkwise.InvalidInput):
            txns.head(n)
    for query in "sample=2", "sample=nan", "seed=1", "sample=0.1&seed=x":
        assert Api(shared_cluster).failure("POST", f"/v1/tables/tried/count?{query}")[0] == 400


def in_a_loop(records, other):
    total = 0
    for r in records:
        total += 10 // r.parts
    return total


def in_a_generator(records, other):
    return sum(10 // r.parts for r in records)


def in_a_dict(records, other):
    return {(r.account, r.n): 10 // r.parts for r in records}


def in_order(records, other):
    state = 1
    for r in records:
        state = (state * 31 + 10 // r.parts) % 1_000_003
        print(end="")
    return state


def in_a_second_table(records, other):
    return [10 // r.parts for r in other]


def after_the_loop(records, other):
    return 1 // sum(r.n - 1 for r in records)


def after_a_break(records, other):
    for r in records:
        if r.account == 5:
            break
    return 1 // r.n


@pytest.mark.parametrize(
    "job",
    [
        in_a_loop,
        in_a_generator,
        in_a_dict,
        in_order,
        in_a_second_table,
        after_the_loop,
        after_a_break,
    ],
)
def test_an_exception_has_the_record_that_its_loop_had_reached(txns, job):
    with pytest.raises(ZeroDivisionError) as raised:
        txns.run(job, other=txns)
    assert raised.value.record == (None if "after" in job.__name__ else ROWS[20_000])


def test_the_command_line_shows_the_record(shared_cluster, txns, tmp_path):
    (tmp_path / "job.py").write_text("def job(rs):\n    return sum(1 // r.parts for r in rs)\n")
    done = shared_cluster.command("run", f"{tmp_path}/job.py:job", "--table", "tried", check=False)
    assert 'at the record {"account":6666,"n":2,"value":"5000"' in done.stderr


def test_the_audit_has_a_jobs_parameters_and_the_digest_of_its_result(shared_cluster, db, numbers):
    source = "def job(rs, text):\n    return [text * r.n for r in rs] * 50\n"
    for text in "a" * 5000, "b" * 50_000:
        request = {"source": source, "function": "job", "parameters": {"text": text}}
        request["result_format"] = "repr"
        value = Api(shared_cluster).post(f"/v1/tables/{numbers.name}/jobs", request)["value"]
        event = next(e for e in db.audit(table=numbers.name) if e.get("state") == "done")
        assert event.result_sha256 == hashlib.sha256(value.encode()).hexdigest()
        sent = json.dumps({"text": text})
        if len(text) == 5000:
            assert event.parameters == sent
        else:
            assert event.parameters_sha256 == hashlib.sha256(sent.encode()).hexdigest()


def test_a_job_that_is_run_again_at_a_tag_has_the_same_digest(db, txns):
    db.tag("audited")
    jobs = [txns.sample(0.5).submit(keys, snapshot="audited") for _ in range(2)]
    assert jobs[0].result() == jobs[1].result()
    db.untag("audited")
    ids = [job.id for job in jobs]
    first, second = (e for e in db.audit(table="tried") if e.get("id") in ids and e.state == "done")
    assert first.result_sha256 == second.result_sha256
    assert first.sample == {"fraction": 0.5, "seed": 0}


@pytest.mark.known_issue("promise-2212", raises=AssertionError)
def test_a_results_digest_does_not_depend_on_where_it_was_kept(start_cluster):
    digests = set()
    for hold_above in (100, 10**6):
        db = start_cluster(1, hold_above=hold_above).connect()
        table = db.create_table("tried", COLUMNS, ("account", "n"))
        table.load(ROWS)
        table.run(keys)
        digests |= {event.get("result_sha256") for event in db.audit(table="tried")} - {None}
    assert len(digests) == 1


def taxed_total(records):
    total = 0.0
    for r in records:
        total += r.usd * 1.1
    return total


def test_float_sums_on_several_samples_at_once_keep_to_their_own_addends(start_cluster):
    payments = start_cluster(3).connect().create_table("p", {"id": "int", "usd": "float"}, "id")
    draw = random.Random(1).random
    payments.load([{"id": i, "usd": draw() * 100} for i in range(400_000)])
    sources = [payments, *(payments.sample(0.9, seed=seed) for seed in range(3))]
    totals = [taxed_total(source.scan()) for source in sources]
    with ThreadPoolExecutor(len(sources)) as pool:
        assert list(pool.map(lambda source: source.run(taxed_total), sources * 80)) == totals * 80
