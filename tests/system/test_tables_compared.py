"""Tables match and compare as lists of `scan`'s records do, whatever the order of their columns."""

import pytest

import chunkwise

HEAD = """
import collections, itertools
def shape(items):
    match items:
        case []:
            return "empty"
        case [only]:
            return "one"
        case [first, *_, last] if first.id > 0:
            return last.id
        case [first, *rest]:
            return first.id, len(rest)
def job(txns, ledger, bank, empty):
    """
WHOLE = """
return shape(txns)
return shape(ledger), shape(empty), shape(txns[1:])
return txns == ledger, ledger != txns
return txns == bank
return ledger == bank, ledger == ledger
return txns[:] == txns, txns == txns[:], txns != txns[:], txns == txns[::-1]
return sorted(txns, key=lambda t: t.id) == txns
return [t for t in txns if t.cents] == txns
kept = [t for t in txns if t.cents]; return txns == kept, kept != txns
return empty == [], txns == [], [] != ledger, txns == None, txns == tuple(txns)
return txns > [], empty < txns, txns <= txns[:], ledger >= ledger[:5]
return [txns] == [list(txns)], ledger in [[], list(ledger)]
""".strip().splitlines()
RECORDS = """
theirs = {b.id: b for b in bank}; return sum(r != theirs[r.id] for r in ledger)
theirs = {b.id: b for b in bank}; return [r.id for r in ledger if (r, 1) != (theirs[r.id], 1)]
return sum(r == b for r, b in zip(ledger, bank))
return [(r.__eq__(b), b.__ne__(r), r is b, id(r) == id(b)) for r, b in zip(ledger[:9], bank)]
theirs = {b.id: b for b in bank}; return [t.id for t in txns if t != theirs[t.id]]
one = bank[7]; return [r.id for r in ledger if r == one]
some = bank[:9]; return [r.id for r in ledger if r in some]
return len(set(ledger) - set(bank)), len({*ledger, *bank})
theirs = set(bank); return sum(r not in theirs for r in ledger)
counts = collections.Counter(ledger); counts.update(bank); return len(counts)
ours, theirs = list(ledger), list(bank); return sum(ours[t.id] == theirs[t.id] for t in txns)
a, b = {r.id: r for r in ledger}, {r.id: r for r in bank}; return len(a.items() - b.items())
a, b = {r.id: r for r in ledger}, {r.id: r for r in bank}; return sum(a[k] == b[k] for k in a)
a, b = {r.id: r for r in ledger}, {r.id: r for r in bank}; return len({*a.values(), *b.values()})
a, b = [r for r in ledger], [r for r in bank]; return a[9] in b, b.index(a[9]), b.count(a[9])
a, b = [r for r in ledger], [r for r in bank]; return len(set(a) & set(b)), a[:5] == b[:5]
a, b = {(r, 1) for r in ledger}, {(r, 1) for r in bank}; return len(a & b), len(a ^ b)
a = {r: r.id for r in ledger}; return sum(a.get(b, 0) for b in bank)
a, b = set(ledger[:9]), bank[:9]; return sum(b[t.id % 9] in a for t in txns)
a, b = ledger[:9], bank[:9]; return len({(a, b)[t.id % 2][t.id % 9] for t in txns})
return len(collections.Counter(r for pair in zip(ledger, bank) for r in pair))
return len(dict.fromkeys(itertools.chain(ledger, bank)))
return sum(1 for _ in itertools.groupby(r for pair in zip(ledger, bank) for r in pair))
theirs = {b.id: b for b in bank}; return sum(r.cents - theirs[r.id].cents for r in ledger)
""".strip().splitlines()


@pytest.fixture(params=[100, 32000], ids=["held", "sent"])
def tables(start_cluster, request):
    db = start_cluster(1, workers=2, hold_above=request.param).connect()
    made = {}
    for name in ["txns", "ledger", "bank", "empty"]:
        columns = {"bank": "id fee cents", "empty": "id"}.get(name, "id cents fee").split()
        made[name] = db.create_table(name, dict.fromkeys(columns, "int"), "id")
        if name != "empty":
            made[name].load({"id": i, "cents": 7 * i + 1, "fee": 3} for i in range(1500))
    made["bank"].write([{"id": 5, "cents": 3, "fee": 36}])  # The ledger's, by position.
    return made


def disagreeing(tables, bodies):
    scanned = {name: list(table.scan()) for name, table in tables.items()}
    others = {name: table for name, table in tables.items() if name != "txns"}
    wrong = []
    for body in bodies:
        exec(HEAD + body, names := {})
        ours = tables["txns"].run(chunkwise.Source(HEAD + body, "job"), **others)
        if ours != names["job"](**scanned):
            wrong.append(body)
    return wrong


def test_a_table_matches_and_compares_as_a_list(tables):
    assert not disagreeing(tables, WHOLE)


def test_records_of_two_second_tables_compare_by_name(tables):
    assert not disagreeing(tables, RECORDS)


def test_they_find_scanned_records_whose_columns_are_in_another_order(tables):
    def job(txns, bank, known):
        return [b.id for b in bank if b not in known]

    known = set(tables["ledger"].scan())
    assert tables["txns"].run(job, bank=tables["bank"], known=known) == [5]


def test_loops_that_read_their_fields_are_parallel(tables):
    def job(txns, ledger, bank):
        ours, theirs = {r.id: r for r in ledger}, {b.id: b for b in bank}
        return sum(ours[t.id].fee - theirs[t.id].fee for t in txns if theirs.get(t.id))

    submitted = tables["txns"].submit(job, {name: tables[name] for name in ["ledger", "bank"]})
    assert submitted.result() == -33
    assert {each["mode"] for each in submitted.receipt["passes"]} == {"parallel"}


@pytest.mark.parametrize(
    "term, total",
    [
        ("ours.get(t.id) != None and theirs.get(t.id) != None", 1500),
        ("ours[t.id]['fee'] - theirs[t.id]['fee'] + len(ours[t.id])", 4467),
        ("ours[t.id] == ours[5]", 1),
        ("ours[t.id] != theirs[t.id]", 1),
    ],
)
def test_so_are_loops_that_compare_them(tables, term, total):
    body = "ours, theirs = {r.id: r for r in ledger}, {b.id: b for b in bank}\n    "
    source = chunkwise.Source(HEAD + body + f"return sum({term} for t in txns)", "job")
    submitted = tables["txns"].submit(source, {n: tables[n] for n in ["ledger", "bank", "empty"]})
    assert submitted.result() == total
    assert submitted.receipt["passes"][-1]["mode"] == "parallel"


def test_records_whose_columns_have_other_names_differ(start_cluster):
    db = start_cluster(1).connect()
    ours, theirs = (db.create_table(name, {name: "int"}, name) for name in ["ours", "theirs"])
    ours.write([{"ours": 1}])
    theirs.write([{"theirs": 1}])
    assert not ours.run(lambda _, ours, theirs: ours[0] == theirs[0], ours=ours, theirs=theirs)


ODD = """
return [r.id for r in ledger if r in set(bank)][:9], len({*ledger, *bank, *txns})
a, b = {r.id: r for r in ledger}, {r.id: r for r in bank}; return sum(a[k] == b[k] for k in a)
a = {r.id: r for r in ledger}; return len(collections.Counter(a[t.id % 50] for t in txns))
a = {r.id: r for r in ledger}; return sum(a[t.id] == a[t.id % 50] for t in txns)
a, b = list(ledger), list(bank); return len({(a, b)[t.id % 2][t.id // 2] for t in txns})
return len(set(ledger) & set(empty)), sum(r == e for r, e in zip(ledger, empty))
return [r.id for r in sorted(ledger, key=lambda r: (r.note is None, -r.c0))][:9]
""".strip().splitlines()


@pytest.mark.parametrize("width, hold_above", [(1, 100), (1, 32000), (14, 100)])
def test_records_with_a_nan_none_or_another_key(start_cluster, width, hold_above):
    db = start_cluster(1, workers=2, hold_above=hold_above).connect()
    numbers = [f"c{i}" for i in range(width)]
    columns = {"id": "int", "x": "float", "note": "str?", **dict.fromkeys(numbers, "int")}
    odd = [{"x": float("nan"), "note": "a"}, {"x": 0.5, "note": None}, {"x": 1.0, "note": "b"}]
    rows = [{"id": i, **odd[i % 3], **dict.fromkeys(numbers, i)} for i in range(300)]
    made = {}
    for name in ["txns", "ledger", "bank", "empty"]:
        ordered = dict(reversed(columns.items())) if name == "bank" else columns
        made[name] = db.create_table(name, ordered, ("id", "c0") if name == "empty" else "id")
        made[name].load(rows)
    assert not disagreeing(made, ODD)


def test_they_are_saved_by_their_columns_names(start_cluster):
    db = start_cluster(1, workers=2, hold_above=100).connect()
    bank = db.create_table("bank", {"id": "int", "fee": "int"}, "id")
    bank.load({"id": i, "fee": i % 7} for i in range(1500))
    bank.save(lambda _, bank: {b.id: b for b in bank}, {"bank": bank}, to="kept")
    assert [(r.id, r.fee) for r in db.table("kept").scan()] == [(i, i % 7) for i in range(1500)]
