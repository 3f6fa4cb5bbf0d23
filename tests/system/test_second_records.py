"""A second table's records are named tuples, and act as the dicts of `scan` where tuples do not."""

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
""".strip().splitlines()
AS_TUPLES = "a[0], a[-1], a[:1], tuple(a), a._asdict(), a._replace(id=0)[:], 'ab' in a, a < (9,)"
AS_TUPLES += ", '%d %s' % a"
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
        return repr(error)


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
def test_they_are_still_named_tuples(accounts):
    text = f"def job(rows, accounts): return [({AS_TUPLES}) for a in accounts], accounts[0]"
    found, first = accounts.run(chunkwise.Source(text, "job"), accounts=accounts)
    as_dict = {"id": 1, "home": "cd"}
    assert found[1] == (1, "cd", (1,), (1, "cd"), as_dict, (0, "cd"), False, True, "1 cd")
    assert first == (0, "ab") and first.home == "ab"


@pytest.mark.parametrize("accounts", [100], indirect=True)
def test_one_can_be_changed(accounts):
    text = """
def job(rows, accounts):
    for a in accounts:
        entries = a if isinstance(a, dict) else a._asdict()
        entries["fee"] = a.id / 2
    return [(a.fee, hasattr(a, "update")) for a in accounts], len(set(accounts))
"""
    assert agree(accounts, text, list(accounts.scan()))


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


@pytest.mark.parametrize("accounts", [32000], indirect=True)
def test_a_job_that_takes_them_for_dicts_keeps_its_other_passes(accounts):
    def job(rows, accounts):
        homes = {a["id"]: a["home"] for a in accounts}
        return sum(homes[t.id] == "ab" for t in rows)

    submitted = accounts.submit(job, {"accounts": accounts})
    assert submitted.result() == 500
    assert submitted.receipt["passes"][-1]["mode"] == "parallel"


@pytest.mark.parametrize("accounts", [100], indirect=True)
def test_showing_one_or_asking_its_class_leaves_it_a_tuple(accounts):
    text = """
import json, pprint
def job(rows, accounts):
    a = accounts[1]
    print(a, pprint.pformat(a), json.dumps(a), isinstance(a, str), a == {}, "gh" in a)
    return len(set(accounts)), [(id, home) for id, home in accounts][1]
"""
    assert accounts.run(chunkwise.Source(text, "job"), accounts=accounts) == (1500, (1, "cd"))


@pytest.mark.parametrize("loop", LOOPS, ids=["plainly", "forgivingly", "always the same"])
def test_a_column_whose_name_python_normalises_is_an_attribute(start_cluster, loop):
    micros = "\N{MICRO SIGN}s"
    db = start_cluster(1, workers=2).connect()
    table = db.create_table("accounts", {"id": "int", micros: "int"}, "id")
    table.load({"id": i, micros: i % 3} for i in range(1500))
    rows = list(table.scan())
    uses = [f"a.{micros}", f"(a['id'], a.{micros})", f"copy.copy(a).{micros}", "hasattr(a, 'ms')"]
    assert not [use for use in uses if not agree(table, HEAD + loop.format(use), rows)]


@pytest.mark.known_issue("wrong-17")
@pytest.mark.parametrize("accounts", [100], indirect=True)
def test_a_loop_over_one_gives_its_columns(accounts):
    assert agree(accounts, LOOPS[0].format("list(a)"), list(accounts.scan()))
