"""A Table as a parameter is a second table in the job."""

import bisect
import json
from collections import Counter, defaultdict, namedtuple
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pytest

import chunkwise

START = datetime(2026, 1, 1, tzinfo=UTC)
ACCOUNTS = {"account": "int", "home": "str", "limit": "decimal?", "opened": "timestamp"}
TXNS = {"account": "int", "id": "int", "usd": "float", "country": "str", "payee": "int"}


def abroad(txns, accounts, labels):
    by_id = {a.account: a for a in accounts}
    return Counter(t.country for t in txns if t.country != by_id[t.account].home)


def payees_homes(txns, accounts, labels):
    by_id = {a.account: a for a in accounts}
    sent = defaultdict(float)
    for t in txns:
        payee = by_id.get(t.payee)
        if payee is not None and payee.limit is not None and payee.opened.day < 20:
            sent[payee.home] += t.usd
    return sent


def labelled(txns, accounts, labels):
    reasons = {c.id: c.reason for c in labels}
    home = {a.account: a.home for a in accounts if a.limit}
    return Counter((reasons[t.id], home.get(t.account)) for t in txns if t.id in reasons)


def records_in_the_other_loop(txns, accounts, labels):
    by_id = {t.id: t for t in txns}
    largest = max(txns, key=lambda t: t.usd)
    total = sum(by_id[c.id].usd for c in labels)
    return total, [a.home for a in accounts if a.account == largest.account]


def like_a_list(txns, accounts, labels):
    first = next(a for a in accounts if a.limit)
    same = sum(a is b for a, b in zip(labels, labels))
    return len(accounts), accounts[3].home, labels[-1].id, first.limit, same


def concatenated(txns, accounts, labels):
    return [r.id for r in labels + txns][::7], len([0] + accounts + labels)


def as_json(txns, accounts, labels):
    return json.dumps({"labels": labels}, default=lambda value: None)


def as_text(txns, accounts, labels):
    return json.dumps(labels, default=lambda c: str(c)[:20]), str(labels)[0]


JOINS = abroad, payees_homes, labelled


@pytest.fixture(params=[{}, {"hold_above": 50}], ids=["sent", "held"])
def tables(start_cluster, request):
    db = start_cluster(3, range_bytes=64 << 10, **request.param).connect()
    txns = db.create_table("txns", TXNS, ("account", "id"))
    txns.load(
        [
            dict(
                account=i // 5,
                id=i,
                usd=i * 37 % 1009 / 7,
                country="abc"[i % 3],
                payee=i * 7 % 5000,
            )
            for i in range(20_000)
        ]
    )
    accounts = db.create_table("accounts", ACCOUNTS, "account")
    limits = [None, Decimal("10.50"), Decimal(0)]
    accounts.load(
        [
            dict(account=i, home="abcd"[i % 4], limit=limits[i % 3], opened=START + timedelta(i))
            for i in range(4000)
        ]
    )
    labels = db.create_table("labels", {"id": "int", "reason": "str"}, "id")
    labels.load([{"id": i, "reason": f"r{i % 4}"} for i in range(0, 20_000, 23)])
    return txns, {"accounts": accounts, "labels": labels}


def test_jobs_get_cpythons_answers_on_lists(tables):
    txns, others = tables
    lists = {name: list(table.scan()) for name, table in others.items()}
    for function in *JOINS, records_in_the_other_loop, like_a_list, concatenated, as_text, as_json:
        job = txns.submit(function, others)
        assert repr(job.result()) == repr(function(list(txns.scan()), **lists)), function
        if function in JOINS:
            ways = {(each["mode"], each["engine"]) for each in job.receipt["passes"]}
            assert ways == {("parallel", "native")}, (function, job.receipt)
            assert min(each["line"] for each in job.receipt["passes"]) > 15, job.receipt


def by_position(_, big):
    place = bisect.bisect_left(big, "0123456", key=lambda t: t.name)
    rest = big[50_001:170_000]
    return place, len(rest), rest[-1].n, sum(t.n for t in rest), sum(t.n for t in big)


def test_indexes_and_slices_do_not_build_a_long_second_table(table, numbers):
    big = table({"n": "int", "name": "str"}, "name")
    big.load({"n": n, "name": f"{n:07}"} for n in range(180_000))
    job = numbers.submit(by_position, {"big": big})
    assert job.result() == by_position([], list(big.scan()))
    # A loop over a table that has been built is no pass.
    line = by_position.__code__.co_firstlineno + 3
    last = [each for each in job.receipt["passes"] if each["line"] == line][-2:]
    assert [(each["mode"], each["records"]) for each in last] == [
        ("parallel", 119_999),
        ("parallel", 180_000),
    ]


def sample(rows):
    del rows[100:]


def slice_is_cut(_, big):
    rows = big[100:25_000]
    numbers = (t.n for t in rows)
    sample(rows)
    return max(numbers), len(big)


def copy_is_cut(_, big):
    rows = list(big)
    numbers = (t.n for t in rows)
    sample(rows)
    return max(numbers), len(big)


def slice_and_table_are_cut(_, big):
    first = slice_is_cut(_, big)
    for t in big:
        if t.n == 5:
            sample(big)
    return first, t.n


@pytest.mark.parametrize("function", [slice_is_cut, copy_is_cut, slice_and_table_are_cut])
def test_an_open_iterator_sees_a_change(table, numbers, function):
    big = table({"n": "int"}, "n")
    big.load({"n": n} for n in range(30_000))
    assert numbers.submit(function, {"big": big}).result() == function([], list(big.scan()))


def scattered(rows):
    return [rows[i * 7919 % len(rows)].n for i in range(2000)]


def scattered_in_second(_, big):
    return scattered(big)


def test_scattered_indexes_do_not_take_a_pass_each(table, numbers):
    big = table({"n": "int"}, "n")
    big.load({"n": n} for n in range(170_000))
    expected = scattered(list(big.scan()))
    for job in big.submit(scattered), numbers.submit(scattered_in_second, {"big": big}):
        assert job.result() == expected
        assert sum(each["rounds"] for each in job.receipt["passes"]) < 600
        assert sum(each["records"] for each in job.receipt["passes"]) < 12 * 170_000


def scattered_then_large(_, big, lookups, mib):
    total = sum(big[i * 7919 % len(big)].n for i in range(lookups))
    kept = [b"x" * (1 << 20) for _ in range(mib)]
    return total, sum(each.count(b"xy") for each in kept)


@pytest.fixture
def look_up_in_little_memory(start_cluster):
    db = start_cluster(1, workers=2, node_memory_bytes="1G", job_memory_bytes="128M").connect()
    own = db.create_table("own", {"n": "int"}, "n")
    big = db.create_table("big", {"n": "int", "text": "str"}, "n")
    big.load({"n": n, "text": f"{n:0800}"} for n in range(170_000))
    return lambda **params: own.submit(scattered_then_large, {"big": big, **params})


@pytest.mark.known_issue("hang-831", raises=AssertionError)
def test_scattered_indexes_take_no_pass_each_in_a_table_that_does_not_fit(look_up_in_little_memory):
    job = look_up_in_little_memory(lookups=800, mib=0)
    job.result()
    assert sum(each["rounds"] for each in job.receipt["passes"]) < 600


@pytest.mark.known_issue("promise-832", raises=chunkwise.LimitExceeded)
def test_records_kept_for_indexes_give_way_to_the_jobs_own_values(look_up_in_little_memory):
    assert look_up_in_little_memory(lookups=170, mib=80).result() == (14_136_435, 0)


Fee = namedtuple("Fee", "usd")


def over_both(txns, accounts, labels):
    both = list(txns) + [Fee(float(a.account)) for a in accounts]
    return sum(r.usd for r in both)


def test_records_keep_their_columns_in_a_list_that_grows(tables):
    txns, others = tables
    job = txns.submit(over_both, others)
    assert job.result() == over_both(list(txns.scan()), list(others["accounts"].scan()), [])
    assert "sequential" not in {each["mode"] for each in job.receipt["passes"]}, job.receipt


def charged_back(txns, accounts, labels):
    by_id = {t.id: t for t in txns}
    return [(by_id[c.id].country, c.reason) for c in labels if c.id < 1000]


def test_a_small_table_has_only_its_own_keys_computed(tables, request):
    txns, others = tables
    job = txns.submit(charged_back, others)
    assert job.result() == charged_back(txns.scan(), [], others["labels"].scan())
    if request.node.callspec.id == "held":
        texts = [each["text"] for each in job.receipt["collections"]]
        assert texts == ["is computed only at the keys that are looked up"]


def all_but_the_best(txns, accounts, labels):
    best = max(accounts, key=lambda a: a.opened)
    return sum(a.account for a in accounts if a is not best)


def other_pairs(txns, accounts, labels):
    return sum(a is not b for a in labels if a.id < 100 for b in labels)


def distinct_ids(txns, accounts, labels):
    return len({id(a) for a in labels})


def test_a_second_tables_record_is_one_object(tables):
    txns, others = tables
    lists = {name: list(table.scan()) for name, table in others.items()}
    for function in all_but_the_best, other_pairs, distinct_ids:
        assert txns.run(function, **others) == function([], **lists), function


def first_above_its_rank(txns, accounts, labels):
    ranks = sorted(a.account / 40 for a in accounts)
    ranked = sorted(txns, key=lambda t: t.usd)
    for rank, t in zip(ranks, ranked):
        if t.usd + 20 < rank:
            return t.id, t.usd, t.country, t.payee


def test_a_record_stays_the_jobs_own_beside_a_second_tables_list(tables):
    txns, others = tables
    lists = {name: list(table.scan()) for name, table in others.items()}
    assert txns.run(first_above_its_rank, **others) == first_above_its_rank(
        list(txns.scan()), **lists
    )


def flagged(txns, accounts, labels):
    known = {c.id for c in labels}
    alerts = []
    for t in txns:
        alerts.append((t.id, t.id in known))
    return alerts


def test_the_jobs_collections_stay_held_and_explain_shows_its_own_code(tables):
    txns, others = tables
    job = txns.submit(flagged, others)
    assert job.result() == [(i, i % 23 == 0) for i in range(20_000)]
    assert "another file" not in repr(job.receipt["collections"])
    assert "<tables>" not in txns.explain(flagged, **others)


def test_both_tables_are_at_one_snapshot(table, numbers):
    other = table({"k": "int", "v": "str"}, "k")
    before = other.write({"k": 1, "v": "old"}).snapshot
    other.write({"k": 1, "v": "new"})
    numbers.write({"n": 3})

    def both(numbers, other):
        return len(numbers), list(other)

    count, (record,) = numbers.submit(both, {"other": other}, snapshot=before).result()
    assert (count, record.k, record.v) == (2, 1, "old")
    assert numbers.run(both, other=other) == (3, [{"k": 1, "v": "new"}])
    assert numbers.run(both, other=numbers) == (3, [{"n": n} for n in (1, 2, 3)])


def test_it_needs_the_right_to_read_and_the_same_table(db, shared_cluster, table, numbers):
    other = table({"k": "int"}, "k", [{"k": 1}])
    token = db.users.add(f"reader_of_{numbers.name}")
    db.users.grant(f"reader_of_{numbers.name}", "read", numbers.name)
    with chunkwise.connect(shared_cluster.folder, token=token) as limited:
        with pytest.raises(chunkwise.Denied, match=other.name):
            limited.table(numbers.name).run(lambda numbers, other: len(other), other=other)
    db.drop_table(other.name)
    db.create_table(other.name, {"k": "int"}, "k")
    with pytest.raises(chunkwise.InvalidInput, match="made anew"):
        numbers.run(lambda numbers, other: len(other), other=other)
