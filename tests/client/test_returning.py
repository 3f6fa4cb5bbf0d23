"""What comes back is what the job returned or raised, or is refused by name."""

import abc
import array
import calendar
import collections
import copy
import dataclasses
import datetime
import decimal
import fractions
import functools
import ipaddress
import itertools
import random
import re
import string
import zoneinfo

import pytest

import chunkwise


def both(txns, job, **params):
    return txns.run(job, **params), job(list(txns.scan()), **params)


def visits(rows, options):
    @dataclasses.dataclass(**options)
    class Visit:
        name: str
        n: int = dataclasses.field(compare=False)

    return {Visit(t.name, t.n): t.x for t in rows}


@pytest.mark.parametrize(
    "options",
    [{"eq": False}, {"frozen": True}, {"frozen": True, "slots": True, "order": True}],
    ids=str,
)
def test_a_local_dataclass_keeps_its_equality(txns, options):
    ours, theirs = both(txns, visits, options=options)
    assert [(k.name, k.n, v) for k, v in ours.items()] == [
        (k.name, k.n, v) for k, v in theirs.items()
    ]
    first = next(iter(ours))
    assert (dataclasses.replace(first, n=-1) in ours) == options.get("eq", True)


@pytest.mark.parametrize("head", ["class Pair(typing.NamedTuple)", "@dataclass\nclass Pair"])
def test_a_source_returns_its_own_named_tuples_and_dataclasses(txns, head):
    text = f"import typing\nfrom dataclasses import dataclass\n{head}:\n a: int\n b: str = 'b'\n"
    first, second = txns.run(chunkwise.Source(text + "def job(_): return Pair(1), Pair(1)", "job"))
    assert (repr(first), first.a, first) == ("Pair(a=1, b='b')", 1, second)


def returning_a_pair(head, members=""):
    imports = "import abc, enum, typing\nfrom dataclasses import dataclass, field\n"
    text = f"{head}:\n a: int\n b: str = 'b'\n {members}\ndef job(_): return Pair(1)"
    return chunkwise.Source(imports + text, "job")


@pytest.mark.parametrize(
    "head, members",
    [
        ("@dataclass(frozen=True)\nclass Pair(abc.ABC)", ""),
        ("@dataclass\nclass Pair(typing.Generic[typing.TypeVar('T')])", ""),
        ("@dataclass(slots=True)\nclass One: a: int\n@dataclass\nclass Pair(One)", ""),
        ("@dataclass\nclass Pair", "b = field(init=False, default='b')"),
        ("@dataclass\nclass Pair", "def __getstate__(self): return {'a': '1', 'b': 'b'}"),
        (
            "@dataclass\nclass Pair",
            "def __post_init__(self): self.rest = (x for x in ())\n"
            " def __getstate__(self): return {'a': self.a}",
        ),
        ("@dataclass\nclass Pair", "def __reduce__(self): return Pair, (self.a,)"),
        ("@dataclass\nclass Pair", "b = property(lambda _: 'b', lambda *_: None)"),
        (
            "class Two(typing.NamedTuple): a: int; b: str = 'b'\nclass Pair(Two)",
            "def __reduce__(self): return Pair, (1,)",
        ),
    ],
)
def test_fields_come_back_however_their_class_keeps_them(txns, head, members):
    assert repr(txns.run(returning_a_pair(head, members))) == "Pair(a=1, b='b')"


@pytest.mark.parametrize(
    "members",
    [
        "def __reduce__(self): return Pair, (self.a,)",
        "def __reduce__(self): return Pair, (self.a,), {'b': self.b}",
        "def __getstate__(self): return {'all': vars(self)}\n"
        " def __setstate__(self, state): vars(self).update(state['all'])",
        "def __getstate__(self): return {'a': self.a}\n"
        " def __setstate__(self, state): self.__init__(**state)",
    ],
)
def test_attributes_come_back_that_their_class_would_make_again(txns, members):
    members += "\n def __post_init__(self): self.total = self.a * 2"
    pair = txns.run(returning_a_pair("@dataclass\nclass Pair", members))
    assert vars(pair) == {"a": 1, "b": "b", "total": 2}


def returning_a_rule(make):
    members = (
        f"def __post_init__(self): import re; self.rule = {make}\n"
        " def __getstate__(self): return {'a': self.a}\n"
        " def __setstate__(self, state): self.__init__(**state)"
    )
    return returning_a_pair("@dataclass\nclass Pair", members)


def test_a_pattern_comes_back_that_its_class_would_make_again(txns):
    pair = txns.run(returning_a_rule("re.compile(self.b + '+', re.I)"))
    assert vars(pair) == {"a": 1, "b": "b", "rule": re.compile("b+", re.I)}


def test_fields_come_back_beside_a_function_that_their_class_would_make_again(txns):
    pair = txns.run(returning_a_rule("lambda x: x > self.a"))
    assert repr(pair) == "Pair(a=1, b='b')"
    with pytest.raises(chunkwise.Refused, match="part of a Pair stayed in the cluster"):
        pair.rule(2)


def test_a_field_with_its_value_in_the_class_comes_back_in_a_large_result(txns):
    def job(rows):
        @dataclasses.dataclass
        class Tally:
            total: int
            flagged: bool = dataclasses.field(init=False, default=True)

        return {n: Tally(n) for n in range(40_000)}

    assert sum(each.flagged for each in txns.run(job).values()) == 40_000


@pytest.mark.parametrize("base", [set, dict, list])
def test_a_local_dataclass_that_is_a_container_too_stays_one(txns, base):
    head = f"@dataclass\nclass Pair({base.__name__})"
    fill = f"def __post_init__(self): {base.__name__}.__init__(self, {{1: 2}})"
    pair = txns.run(returning_a_pair(head, fill))
    assert (repr(pair), base.copy(pair)) == ("Pair(a=1, b='b')", base({1: 2}))


def test_a_method_of_a_sources_class_is_refused_when_it_is_used(txns):
    text = "class Own:\n def __init__(self): self.n = 0\n def __bool__(self): return False\n"
    own = txns.run(chunkwise.Source(text + "def job(_): return Own()", "job"))
    assert vars(own) == {"n": 0}
    with pytest.raises(chunkwise.Refused, match="Own.__bool__ stayed in the cluster"):
        bool(own)


def test_a_local_class_keeps_its_own_equality(txns):
    def job(rows):
        class Visit(collections.namedtuple("Visit", "name")):
            def __eq__(self, other):
                return self is other

            def __hash__(self):
                return 1

        return {Visit(t.name): t.id for t in rows}

    ours, theirs = both(txns, job)
    assert repr(ours) == repr(theirs)


class Forgetful:
    def __init__(self, name, n):
        self.name, self.n = name, n

    def __eq__(self, other):
        return (self.name, self.n) == (other.name, other.n)

    def __hash__(self):
        return hash((self.name, self.n))

    def __reduce__(self):
        return Forgetful, (self.name, 0)


@pytest.mark.parametrize("kind", [dict.fromkeys, set, frozenset, collections.Counter])
def test_an_object_keeps_what_its_own_recipe_forgets(txns, kind):
    ours, theirs = both(txns, lambda rows: kind([Forgetful(t.name, t.n) for t in rows]))
    assert ours == theirs


GRADING = {}


class Graded(Forgetful):
    def __eq__(self, other):
        return self.name == other.name and (self.n == other.n or not GRADING)

    def __hash__(self):
        return hash(self.name)


@pytest.mark.parametrize("kind", [dict.fromkeys, set, frozenset, collections.Counter])
def test_a_container_that_would_lose_entries_is_refused(txns, kind):
    def job(rows):
        GRADING["is_exact"] = True
        return [kind([Graded(t.name, t.n) for t in rows])]

    with pytest.raises(chunkwise.Refused, match="Graded.*lose entries"):
        txns.run(job)


def test_addresses_keep_their_scopes(txns, monkeypatch):
    monkeypatch.setattr("chunkwise.packing.versions.IS_NEWER", False)

    def job(rows):
        return collections.Counter(ipaddress.ip_address(f"fe80::1%{t.name}") for t in rows)

    ours, theirs = both(txns, job)
    assert ours == theirs


def test_a_factory_with_state_is_not_taken_for_a_constant(txns):
    def job(rows):
        found, numbers, width = [], itertools.count(), ["a", "b"]

        def new_group():
            found.append([])
            return found[-1]

        groups, ids = collections.defaultdict(new_group), collections.defaultdict(
            lambda: next(numbers)
        )
        for t in rows:
            groups[t.name].append(ids[t.n])
        return groups, found, ids, collections.defaultdict(lambda: [0] * len(width))

    ours, theirs = both(txns, job)
    assert ours == theirs and ours[3]["new"] == [0, 0]
    assert ours[0]["new"] is ours[1][len(theirs[1])]
    with pytest.raises(chunkwise.Refused, match="job's own variables"):
        ours[2]["new"]


class Rule:
    def __init__(self, limit):
        self.limit, self.hits = limit, []


RULES, MISSING = [Rule(1), Rule(9)], object()


def hits(rows):
    return collections.Counter(rule for t in rows for rule in RULES if t.n > rule.limit)


def test_the_clients_own_objects_come_back_as_themselves(txns):
    ours, theirs = both(txns, hits)
    assert ours == theirs
    ours, theirs = both(txns, lambda rows: [(RULES[t.n % 2], t.id) for t in rows])
    assert ours == theirs
    assert txns.run(lambda rows: MISSING) is MISSING


def test_an_object_that_the_job_has_changed_comes_back_as_a_copy(txns):
    def job(rows, rules):
        rules[0].hits.append(len(rows))
        return rules

    submitted = txns.submit(job, {"rules": RULES})
    changed, same = submitted.result()
    assert (changed.hits, RULES[0].hits) == ([200], []) and same is RULES[1]


@dataclasses.dataclass
class Blocked:
    id: int


@dataclasses.dataclass
class Cleared:
    id: int


ACTIONS = {True: Blocked, False: Cleared}


def triage(rows):
    return [ACTIONS[t.n > 5](t.id) for t in rows], RULES[1]


def test_a_picked_up_result_has_its_classes_whatever_has_changed(txns, cluster, monkeypatch):
    job = txns.submit(triage)
    expected, _ = job.result()
    monkeypatch.setitem(globals(), "ACTIONS", dict(reversed(ACTIONS.items())))
    monkeypatch.setitem(globals(), "RULES", RULES[::-1])
    picked, rule = cluster.job(job.id, triage).result()
    assert picked == expected and vars(rule) == {"limit": 9, "hits": []}


class Own(Exception):
    pass


def local_error(rows):
    class BadRecord(Own, KeyError):
        pass

    raise BadRecord("no amount")


@pytest.mark.parametrize(
    "job, kinds",
    [
        (local_error, (Own, KeyError)),
        (lambda rows: zoneinfo.ZoneInfo("Europe/Nowhere"), (zoneinfo.ZoneInfoNotFoundError,)),
        (lambda rows: calendar.monthrange(2026, 13), (calendar.IllegalMonthError,)),
    ],
)
def test_an_exception_keeps_its_bases(txns, job, kinds, monkeypatch):
    monkeypatch.setattr("chunkwise.packing.versions.IS_NEWER", False)
    monkeypatch.setattr("chunkwise.packing.wording.IS_NEWER", False)
    with pytest.raises(kinds[0]) as caught:
        txns.run(job)
    assert all(isinstance(caught.value, kind) for kind in kinds)


def test_an_exception_keeps_a_lone_surrogate(txns):
    def job(rows):
        raise ValueError("caf\udce9")

    with pytest.raises(ValueError) as caught:
        txns.run(job)
    assert caught.value.args == ("caf\udce9",)


@pytest.mark.parametrize(
    "job",
    [
        lambda rows: [rows[0]],
        lambda rows: [t for t in rows],
        lambda rows: {t for t in rows},
        lambda rows: {t: [t, collections.deque([t])] for t in rows},
        lambda rows: [copy.copy(t) for t in rows],
    ],
)
def test_returned_records_act_as_scanned_ones(txns, job):
    def shown(records):
        return [(type(t), dict(t), t["amount"], t.name, hash(t)) for t in records]

    ours, theirs = both(txns, job)
    assert ours == theirs and shown(ours) == shown(theirs)


@pytest.mark.parametrize("others", [0, 300])
def test_a_nan_that_is_returned_twice_is_one_object(txns, others):
    nan, found, *_ = txns.run(lambda rows: [nan := float("nan"), {nan: 1}, *range(others)])
    assert found[nan] == 1


def test_objects_go_on_sharing_their_dict(txns):
    def job(rows):
        one, other = Box(1), Box(2)
        other.__dict__ = vars(one)
        return one, other

    one, other = txns.run(job)
    assert vars(one) is vars(other) and other.held == 1


def test_an_ordered_dict_keeps_both_its_orders(txns):
    def job(rows):
        (made := collections.OrderedDict(a=1, b=2)).move_to_end("a")
        return made

    assert [*(back := txns.run(job)), *dict.keys(back)] == [*"baab"]


def test_a_zone_that_was_sent_comes_back_as_itself(txns, monkeypatch):
    monkeypatch.setattr("chunkwise.packing.versions.IS_NEWER", False)
    sent = NOON.replace(tzinfo=zoneinfo.ZoneInfo.no_cache("Europe/Paris"))
    assert txns.run(lambda rows, sent: sent.replace(month=6), sent=sent).tzinfo is sent.tzinfo


def test_the_keys_of_a_large_dict_come_back_without_it(txns):
    keys = txns.run(lambda rows: {n: [n] for n in range(50_000)}.keys())
    assert keys == set(range(50_000))
    with pytest.raises(chunkwise.Refused, match="dict behind a view"):
        keys.mapping[0]


def test_a_function_is_refused_if_the_job_has_changed_a_global_that_it_reads(txns):
    def job(rows):
        TOTALS["limit"] = len(rows)
        return lambda n: n > TOTALS["limit"]

    with pytest.raises(chunkwise.InvalidInput, match="<lambda>, which the client could not run"):
        txns.run(job)


def test_a_method_that_needs_the_table_leaves_the_fields_readable(txns):
    def job(rows):
        @dataclasses.dataclass
        class Share:
            count: int

            @property
            def part(self):
                return self.count / len(rows)

        return Share(5)

    assert (share := txns.run(job)).count == 5
    with pytest.raises(chunkwise.Refused, match="Share.part stayed in the cluster"):
        share.part


def test_a_local_class_can_be_picked_up_without_its_job(txns, cluster):
    def job(rows):
        @dataclasses.dataclass
        class Share:
            count: int

            def twice(self):
                return self.count * 2

        return Share(5)

    submitted = txns.submit(job)
    assert cluster.job(submitted.id, job).result().twice() == 10
    assert (share := cluster.job(submitted.id).result()).count == 5
    with pytest.raises(chunkwise.Refused, match="twice stayed in the cluster"):
        share.twice()


def test_the_items_of_a_dict_come_back_without_a_factory_that_cannot(txns):
    def job(rows):
        numbers = collections.defaultdict(itertools.count().__next__)
        return [numbers[t.name] for t in rows] and numbers.items()

    ours, theirs = both(txns, job)
    assert list(ours) == list(theirs) and next(iter(theirs)) in ours
    with pytest.raises(chunkwise.Refused, match="dict behind a view"):
        ours.mapping["new"]


@pytest.mark.parametrize(
    "source, use",
    [
        ("iter(range(9999))", "next(SOURCE)"),
        ("iter(range(9999)).__next__", "SOURCE()"),
        ("random.Random(1)", "SOURCE.random()"),
        ("random.Random(1).random", "SOURCE()"),
        ("random", "SOURCE.random()"),
        ("bytearray(9999)", "SOURCE.pop()"),
    ],
)
@pytest.mark.parametrize("is_direct", [True, False])
def test_a_factory_does_not_start_again_from_the_clients_state(notebook, source, use, is_direct):
    notebook.run(
        f"import collections, random\nSOURCE = {source}\ndef draw(): return {use}\n"
        "def job(rows):\n"
        f"    {'SOURCE.seed(1)' if source == 'random' else 'pass'}\n"
        f"    numbers = collections.defaultdict(lambda: {use if is_direct else 'draw()'})\n"
        "    return [numbers[t.name] for t in rows] and numbers"
    )
    numbers = notebook.table.run(notebook.module.job)
    assert numbers == notebook.module.job(notebook.rows)
    with pytest.raises(chunkwise.Refused, match="stayed in the cluster"):
        numbers["new"]


def test_a_function_does_not_compute_in_another_decimal_context(notebook):
    notebook.run(
        """import collections, decimal
def job(rows, context, as_factory=False):
    with decimal.localcontext(prec=3):
        decimal.Decimal(1) / 3
    for name, setting in context.items():
        setattr(decimal.getcontext(), name, setting)
    if as_factory:
        return collections.defaultdict(lambda: decimal.Decimal(1) / 3), lambda x: x
    return lambda x: x / 3"""
    )
    run, one = functools.partial(notebook.table.run, notebook.module.job), decimal.Decimal(1)
    assert run(context={})(one) == one / 3
    for context in {"prec": 5}, {"rounding": decimal.ROUND_UP}:
        with pytest.raises(chunkwise.InvalidInput, match="the job's Decimal context"):
            run(context=context)
    thirds, same = run(context={"prec": 5}, as_factory=True)
    assert same(str(thirds["new"])) == "0.33333"


def test_a_function_comes_back_beside_globals_that_hide_no_change(notebook):
    notebook.run(
        """import collections, dataclasses, datetime, enum, functools, logging, re, zoneinfo
@dataclasses.dataclass(slots=True)
class Plan:
    days: int = 30
    @property
    def weeks(self): return self.days // 7
    @classmethod
    def usual(cls): return cls()
Tier = enum.Enum("Tier", "A B")
KEPT = [Plan.usual(), Tier.A, re.compile("a"), logging.getLogger("a"), collections.Counter("a")]
KEPT += [datetime.datetime(2020, 1, 1, tzinfo=zoneinfo.ZoneInfo("UTC")), functools.partial(max, 1)]
def job(rows): return lambda n: n + KEPT[0].weeks"""
    )
    assert notebook.table.run(notebook.module.job)(1) == 5


def test_a_factory_of_objects_outlasts_a_change_to_another_global(txns):
    def job(rows):
        TOTALS["seen"] = len(rows)
        return collections.defaultdict(lambda: Rule(1))

    assert vars(txns.run(job)["new"]) == {"limit": 1, "hits": []}


def frozen_with_slots(rows):
    @dataclasses.dataclass(frozen=True, slots=True)
    class Share:
        count: int

    return {"old": Share(1)}


@pytest.mark.parametrize(
    "first",
    [
        lambda rows: collections.defaultdict(lambda: 0),
        lambda rows: collections.defaultdict(lambda: collections.defaultdict(int)),
        lambda rows, n=2: collections.defaultdict(lambda: [0] * n),
        frozen_with_slots,
    ],
)
def test_a_result_can_be_given_to_the_next_job_and_returned_again(txns, first):
    def second(rows, found):
        found["seen"] = len(rows)
        return found

    ours = txns.run(second, found=copy.deepcopy(txns.run(first)))
    theirs = second(range(200), first([]))
    name = "old" if "old" in theirs else "new"
    assert repr((ours[name], ours["seen"])) == repr((theirs[name], theirs["seen"]))


class Guarded:
    def __init__(self):
        self.items, self.cache = (n for n in ()), {1: 2}

    def __getstate__(self):
        return {}


def test_what_an_object_hides_from_pickle_comes_back_or_refuses_its_use(txns):
    assert (back := txns.run(lambda rows: Guarded())).cache == {1: 2}
    with pytest.raises(chunkwise.Refused, match="Guarded.items stayed in the cluster"):
        next(back.items)


def test_a_raised_error_has_its_cause(txns):
    def job(rows):
        raise ValueError("row") from KeyError(3)

    with pytest.raises(ValueError) as caught:
        txns.run(job)
    assert repr(caught.value.__cause__) == "KeyError(3)"


def test_a_second_tables_records_come_back_with_all_its_columns(txns, cluster):
    def job(rows, accounts):
        return list(accounts)

    accounts = cluster.create_table("accounts", {"id": "int", "home": "str"}, "id")
    accounts.write([{"id": 1, "home": "US"}])
    cluster.table("accounts").add_column("tier", "int")
    submitted = txns.submit(job, {"accounts": accounts})
    for result in submitted.result(), cluster.job(submitted.id).result():
        assert result == [{"id": 1, "home": "US", "tier": None}]
        assert {*result} == {*cluster.table("accounts").scan()}


def test_a_set_comes_back_in_the_jobs_order(txns):
    ours, theirs = both(txns, lambda rows: {t.id % 20 * 1000 for t in rows})
    assert list(ours) == list(theirs)


class Ids(frozenset):
    pass


def sets_of_every_history(rows):
    by_name, shrunk = collections.defaultdict(set), set(range(0, 9000, 7))
    for t in rows:
        by_name[t.name].add(t.id * 64)
        shrunk.discard(t.id * 21)
    shrunk.pop()
    one, other, *_ = by_name.values()
    pairs = {(t.n, t.x, t.amount) for t in rows}
    labelled = Ids(shrunk)
    labelled.label = "kept"
    made = [one | other, shrunk - one, one ^ shrunk, frozenset(shrunk), {frozenset(one), 8, 0}]
    return [*by_name.values(), *made, pairs, {t.name for t in rows}, labelled, shrunk, shrunk]


def test_sets_come_back_with_their_layouts(txns):
    ours, theirs = both(txns, sets_of_every_history)
    assert repr(ours) == repr(theirs) and ours == theirs
    assert ours[-1] is ours[-2] and ours[-3].label == "kept"
    for each in ours[-1], theirs[-1]:
        each.pop()
        each.update(range(5000))
    assert list(ours[-1]) == list(theirs[-1])


def test_a_sent_set_comes_back_in_its_order(txns):
    rules = {Rule(n) for n in range(50)}
    assert list(txns.run(lambda rows, rules: rules, rules=rules)) == list(rules)


def test_a_set_may_hold_what_refers_to_it(txns):
    def job(rows):
        members = set(range(0, 640, 64))
        members.add(Box(members))
        members.remove(0)
        return members

    members = txns.run(job)
    assert [each.held is members for each in members if isinstance(each, Box)] == [True]


class Box:
    def __init__(self, held):
        self.held = held


NOON = datetime.datetime(2026, 1, 1, 12, tzinfo=datetime.UTC)
CHANGES = {
    "array": (lambda: array.array("q", [0]), lambda box: box.held.append(1)),
    "bytearray": (lambda: bytearray(1), lambda box: box.held.append(1)),
    "nested": (lambda: {"a": [bytearray(1)]}, lambda box: box.held["a"][0].append(1)),
    "time": (lambda: NOON, lambda box: setattr(box, "held", box.held.replace(day=2))),
    "fraction": (lambda: fractions.Fraction(1, 3), lambda box: setattr(box, "held", box.held * 2)),
    "class": (lambda: int, lambda box: setattr(box, "held", float)),
    "factory": (
        lambda: collections.defaultdict(int),
        lambda box: setattr(box.held, "default_factory", list),
    ),
}


@pytest.mark.parametrize("name", CHANGES)
def test_a_change_to_a_library_object_inside_a_sent_one_comes_back(txns, name):
    make, change = CHANGES[name]
    sent, local = Box(make()), Box(make())
    change(local)
    back = txns.run(lambda rows, box, change: (change(box), box)[1], box=sent, change=change)
    assert repr(back.held) == repr(local.held) != repr(sent.held)


def test_an_unchanged_object_that_holds_the_librarys_is_the_one_that_was_sent(txns):
    box = Box([make() for make, _ in CHANGES.values()])
    assert txns.run(lambda rows, box: box, box=box) is box


@pytest.mark.parametrize(
    "held", [string.Template("a"), random.Random(1), len, "".join], ids=lambda x: type(x).__name__
)
def test_an_unchanged_object_may_hold_what_cannot_come_back(txns, cluster, held):
    def job(rows, boxes):
        return [box for box in boxes if isinstance(box, Box)]

    boxes = [Box(held), Box([held]), Box(Box((held,)))]
    submitted = txns.submit(job, {"boxes": boxes})
    assert submitted.result() == boxes
    with pytest.raises(chunkwise.Refused, match="another client's"):
        cluster.job(submitted.id, job).result()


def test_an_attribute_may_be_pointed_at_an_object_that_looks_the_same(txns):
    def job(rows, box, others):
        box.held = others[1]
        return box

    for others in [object(), object()], [Box([]), Box([])]:
        assert txns.run(job, box=Box(others[0]), others=others).held is others[1]


TOTALS = {}


class Lazy:
    @functools.cached_property
    def total(self):
        return TOTALS.get("all", 0)


def test_what_the_job_has_cached_in_an_object_comes_back(txns):
    def job(rows, lazy):
        TOTALS["all"] = len(rows)
        return lazy.total and lazy

    assert txns.run(job, lazy=Lazy()).total == 200


def test_a_set_that_the_job_has_refilled_has_its_new_order(txns):
    def job(rows, box):
        box.held.clear()
        box.held.update([16, 8, 0])
        return box.held

    assert list(txns.run(job, box=Box({0, 8, 16}))) == list(job([], Box({0, 8, 16})))


@pytest.mark.parametrize("ends_first", [False, True])
def test_a_result_does_not_show_what_the_client_changed_after_submitting(txns, ends_first):
    box, jobs = Box(0), []
    for box.held in 1, 2, 3:
        jobs.append(txns.submit(lambda rows, box: box, {"box": box}))
        if ends_first:
            assert jobs[-1].receipt
    assert [job.result().held for job in jobs] == [1, 2, 3]


class Abstract(abc.ABC):
    limit = 0


def test_an_object_with_a_base_of_the_librarys_can_be_picked_up(txns, cluster):
    def job(rows, rule):
        return isinstance(rule, Abstract) and rule

    rule = Abstract()
    rule.limit = 3
    assert cluster.job(txns.submit(job, {"rule": rule}).id, job).result().limit == 3


def test_a_sent_object_may_come_back_with_a_record(txns):
    def keep_first(rows, box):
        box.held = rows[0]
        return box

    assert txns.run(keep_first, box=Box(None)).held.n == next(iter(txns.scan())).n


def test_objects_that_share_a_large_table_all_come_back_as_themselves(txns):
    shared = {f"merchant {n}": n for n in range(20_000)}
    boxes = [Box(shared) for _ in range(15)]
    assert txns.run(lambda rows, boxes: boxes, boxes=boxes) == boxes


PARTS = [[1], {"a": [2]}, {1, 2}, collections.deque([3]), bytearray(1), Blocked(1), []]


@pytest.mark.parametrize("part", PARTS, ids=repr)
@pytest.mark.parametrize("copies", [1, 300])
def test_a_part_of_a_sent_object_comes_back_as_that_part(txns, part, copies):
    def job(rows, box):
        return [box.held[0]] * copies, box

    box = Box((part,))
    parts, back = txns.run(job, box=box)
    assert back is box and parts[0] is parts[-1] is part


def test_a_part_that_either_side_has_changed_is_one_copy(txns, cluster):
    def job(rows, box, more):
        assert isinstance(box, Box)
        box.held["a"] += more
        return box.held["a"], box

    box = Box({"a": [1]})
    part, back = txns.run(job, box=box, more=[2])
    assert part is back.held["a"] and (part, box.held) == ([1, 2], {"a": [1]})
    submitted = txns.submit(job, {"box": box, "more": []})
    submitted.result()
    part, back = cluster.job(submitted.id, job).result()
    assert part is back.held["a"] and part == [1]


@pytest.mark.parametrize("moves_it", [False, True])
def test_a_loop_sees_the_order_beneath_an_ordered_dict(notebook, moves_it):
    notebook.run(
        "PARAMS = {'moved': collections.OrderedDict(a=1, b=2)}\n"
        + "PARAMS['moved'].move_to_end('a')\n" * (not moves_it)
        + "def job(rows, moved):\n"
        + "    moved.move_to_end('a')\n" * moves_it
        + "    return [list(dict.keys(moved)) for t in rows if t.id == 7]"
    )
    notebook.compare()
