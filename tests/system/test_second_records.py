"""A second table's records are of the same kind as the first table's, and act as `scan`'s do."""

import pytest

import chunkwise

HEAD = """
import collections.abc, copy, json, operator
COLUMNS = ["home", "missing", "id"]
def shape(a):
    match a:
        case {"home": "ab", **rest}:
            return len(rest)
def kind(a):
    match a:
        case dict():
            return "a dict"
def counted(a):
    counts = collections.Counter()
    counts.update(a)
    return counts["id"]
def merged(a):
    into = {}
    into.update(a)
    return into
"""
AS_DICTS = """
a["home"]
a[COLUMNS[a.id % 2 * 2]]
a["missing"]
operator.itemgetter("home", "id")(a)
a.get("home")
a.get("missing", 7)
"home" in a
"missing" not in a
COLUMNS[a.id % 3] in a
list(a.items())
list(a.keys())
sum(1 for _ in a.values())
a.copy()
dict(a)
dict(a, n=1)
merged(a)
collections.OrderedDict(a)["home"]
collections.Counter(a)["id"]
counted(a)
{**a, "n": 1}
a | {"n": 1}
{"n": 1} | a
a == {"id": a.id, "home": "ab"}
{"id": a.id, "home": "ab"} != a
a in [{"id": a.id, "home": "ab"}]
isinstance(a, dict)
isinstance(a, (str, dict))
isinstance(a, collections.abc.Mapping)
hasattr(a, "get")
getattr(a, "items", None) is None
shape(a)
kind(a)
str(a)
f"{a}"
str([a])
"%(home)s" % a
"%s" % a
"{home}".format(**a)
"{home}".format_map(a)
json.dumps(a)
json.dumps({"of": [a]}, indent=1)
dict.get(a, "home")
[(name, a[name]) for name in a]
(list(a), a.get("id"))
("ab" in a, "home" in a)
(isinstance(a, tuple), a["id"])
([*a], a == {"id": a.id, "home": "ab"})
(a == (a.id, "ab"), len(a.keys()))
copy.copy(a).pop("home")
list(a)
"ab" in a
isinstance(a, tuple)
a == (a.id, "ab")
a[0]
a[:1]
a < (9,)
a + (1,)
"%d %s" % a
[f"{x}{y}" for x, y in [a]]
sorted(a)
max(a)
len(a)
bool(a)
hash(a)
"-".join(a)
list(zip(a, a))
list(map(len, [a]))
sorted(set(a))
sorted(set(a) & {"id"})
{"id"}.issubset(a)
dict([a])
list(reversed(a))
hasattr(a, "_asdict")
hasattr(a, "count")
""".strip().splitlines()
LOOPS = [
    "def job(rows, accounts): return [{} for a in accounts]",
    """
def job(rows, accounts):
    by_id, found = {{a.id: a for a in accounts}}, collections.Counter()
    for t in rows:
        a = by_id[t.id]
        try:
            found[str({})] += 1
        except Exception:
            found["failed"] += 1
    return found
""",
    """
def job(rows, accounts):
    a, found = accounts[0], []
    for t in rows:
        found.append((t.id, {}))
    return found
""",
]


@pytest.fixture
def accounts(start_cluster, request):
    db = start_cluster(1, workers=2, hold_above=request.param).connect()
    table = db.create_table("accounts", {"id": "int", "home": "str"}, "id")
    table.load({"id": i, "home": ["ab", "cd", "ef"][i % 3]} for i in range(1500))
    return table


def outcome(run):
    try:
        return repr(run())
    except Exception as error:
        return repr(error).replace("chunkwise.Record", "Record")


def agree(table, text, rows):
    names = {}
    exec(text, names)
    ours = outcome(lambda: table.run(chunkwise.Source(text, "job"), accounts=table))
    return ours == outcome(lambda: names["job"](rows, rows))


@pytest.mark.parametrize("accounts", [100, 32000], ids=["held", "sent"], indirect=True)
@pytest.mark.parametrize("loop", LOOPS, ids=["plainly", "forgivingly", "always the same"])
def test_they_act_as_scanned_records(accounts, loop):
    rows = list(accounts.scan())
    wrong = [use for use in AS_DICTS if not agree(accounts, HEAD + loop.format(use), rows)]
    assert not wrong, "\n".join(wrong)


@pytest.mark.parametrize("accounts", [100], indirect=True)
def test_they_come_back_as_the_first_tables_do(accounts):
    def job(rows, accounts):
        return {t.id: t for t in rows}, {a.id: a for a in accounts}

    first, second = accounts.run(job, accounts=accounts)
    assert first == second and second[1] == {"id": 1, "home": "cd"}


@pytest.mark.parametrize("accounts", [100], indirect=True)
def test_changing_one_is_refused(accounts):
    def job(rows, accounts):
        for a in accounts:
            a["fee"] = a.id / 2

    with pytest.raises(chunkwise.Refused, match="record"):
        accounts.run(job, accounts=accounts)


@pytest.mark.parametrize("accounts", [100], indirect=True)
def test_comparing_their_class_with_another_tables_is_refused(accounts):
    def job(use):
        return f"def job(rows, accounts):\n a, t = accounts[0], rows[0]\n return {use}"

    for use in "type(a) is type(t)", "isinstance(a, type(t))", "len({*map(type, [a, t])})":
        with pytest.raises(chunkwise.Refused, match="line 3.*class of their own"):
            accounts.run(chunkwise.Source(job(use), "job"), accounts=accounts)
    harmless = "type(a).__name__, type(a.id) is int, type(a.id)(2.5), f'{type(a.id)}'"
    assert agree(accounts, job(harmless), list(accounts.scan()))


def test_json_indents_a_record_with_a_column_named_items(start_cluster):
    table = start_cluster(1).connect().create_table("orders", {"id": "int", "items": "int"}, "id")
    table.write([{"id": 1, "items": 2}])
    text = HEAD + "def job(rows, accounts): return json.dumps([rows[0], accounts[0]], indent=1)"
    assert agree(table, text, list(table.scan()))


@pytest.mark.parametrize("accounts", [100], indirect=True)
def test_they_find_scanned_records_in_a_set(accounts):
    def job(rows, accounts, known):
        return [a.id for a in accounts if a not in known]

    known = set(accounts.scan(start=3))
    assert accounts.run(job, accounts=accounts, known=known) == [0, 1, 2]


TWINS = [
    "old = set(accounts)\n    return sum(t in old for t in rows)",
    "old = {a: a.id for a in accounts}\n    return [old.get(t) for t in rows]",
    "new = set(rows)\n    return sum(a in new for a in accounts)",
    "return len(set(rows) - set(accounts)), len({*rows, *accounts})",
    "c = collections.Counter(rows)\n    c.update(accounts)\n    return len(c)",
]


@pytest.mark.parametrize("accounts", [100, 32000], ids=["held", "sent"], indirect=True)
def test_they_find_equal_records_of_the_jobs_table_in_a_set(accounts):
    rows = list(accounts.scan())
    texts = [f"def job(rows, accounts):\n    {body}" for body in TWINS]
    assert not [text for text in texts if not agree(accounts, HEAD + text, rows)]


JOINS = [
    'homes = {a["id"]: a["home"] for a in accounts}; return sum(homes[t.id] < "b" for t in rows)',
    'return sum(by_id[t.id]["home"] == "ab" for t in rows)',
    "return sum(by_id[t.id] == by_id[t.id // 2] for t in rows)",
    "return len(collections.Counter(by_id[t.id % 700] for t in rows))",
]


@pytest.mark.parametrize("accounts", [100, 32000], ids=["held", "sent"], indirect=True)
def test_subscripts_and_whole_records_as_keys_stay_native(accounts):
    rows = list(accounts.scan())
    for body in JOINS:
        text = f"{HEAD}def job(rows, accounts): by_id = {{a.id: a for a in accounts}}; {body}"
        assert agree(accounts, text, rows), body
        job = accounts.submit(chunkwise.Source(text, "job"), {"accounts": accounts})
        job.result()
        ways = {(each["mode"], each["engine"]) for each in job.receipt["passes"]}
        assert ways == {("parallel", "native")}, (body, job.receipt)


@pytest.mark.parametrize("loop", LOOPS, ids=["plainly", "forgivingly", "always the same"])
def test_a_column_whose_name_python_normalises_is_an_attribute(start_cluster, loop):
    micros = "\N{MICRO SIGN}s"
    db = start_cluster(1, workers=2).connect()
    table = db.create_table("accounts", {"id": "int", micros: "int"}, "id")
    table.load({"id": i, micros: i % 3} for i in range(1500))
    rows = list(table.scan())
    uses = [f"a.{micros}", f"(a['id'], a.{micros})", f"copy.copy(a).{micros}", "hasattr(a, 'ms')"]
    assert not [use for use in uses if not agree(table, HEAD + loop.format(use), rows)]


@pytest.mark.parametrize("accounts", [100], indirect=True)
def test_a_loop_over_one_gives_its_columns(accounts):
    assert agree(accounts, LOOPS[0].format("list(a)"), list(accounts.scan()))
