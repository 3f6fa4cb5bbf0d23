"""Containers that native code encodes, sorts and opens again."""

import harness
import pytest
import tables

ITEMS = [
    "t.x",
    "t.price",
    "(t.small, t.x, t.seq)",
    "(t.flag, t.at, t.tag, t.seq)",
    "(t.tag, t.small)",
    "(t.small % 2, t.flag, t.small, t.big)",
    "(t.small * 0.0, t.small % 2)",
    "(t.small % 2, t.small if t.flag else t.small / 1)",
    "(t.small % 2,) * (t.small % 3)",
    "(t.small, t.maybe)",
    "(t.flag, t.wild)",
    "((t.small, t.blob), t.price)",
    "(t.big * t.big, t.tag)",
    "Pair(t.small, t.tag)",
    "[t.small, t.tag]",
    "{t.tag: (t.maybe, t.price)}",
]

JOB = """
from collections import defaultdict, namedtuple

Pair = namedtuple("Pair", "number tag")

def job(txns):
    lists = defaultdict(list)
    for t in txns:
        lists[t.seq % 70].append({item})
    ordered = {{key: (sorted(items), sorted(items, reverse=True)) for key, items in lists.items()}}
    seen = []
    for t in txns:
        rising, falling = ordered.get(t.k, ([], []))
        seen.append((t.seq, repr(rising[t.seq % 3 : 4]), repr(falling[:2])))
    return lists, ordered, seen
"""


@pytest.mark.parametrize("item", ITEMS)
def test_lists_by_key_are_sorted_and_joined(item):
    source, table = JOB.format(item=item), tables.awkward(400)
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        for native in (True, False):
            run = harness.split(source, table, threshold=0, native=native, piece_records=150)
            assert harness.answer_of(run) == expected


def test_an_object_that_is_listed_twice_stays_one():
    harness.check(
        """
def job(txns):
    lists = {}
    for t in txns:
        part = [t.small]
        lists[t.seq % 70] = [part, part] if t.flag else [part, list(part)]
    return lists
""",
        tables.awkward(200),
    )


@pytest.mark.parametrize(
    "empty, change",
    [
        ("list", ".append((t.tag, t.small))"),
        ("set", ".add(t.small)"),
        ("dict", "[t.small] = t.tag"),
        ("Counter", "[t.small] += 1"),
        ("lambda: defaultdict(list)", "[t.small].append(t.seq)"),
    ],
)
def test_lengths_of_held_containers(empty, change):
    source = f"""
from collections import Counter, defaultdict

def job(txns):
    some, every = defaultdict({empty}), defaultdict({empty})
    for t in txns:
        every[t.seq % 70]{change}
        if t.flag:
            some[t.seq % 90]{change}
    sizes = [(key, len(part), len(every.get(key, "abc"))) for key, part in some.items()]
    ranges = [len(range(*(len(part) - 3, 4, 2)[: key % 3 + 1])) for key, part in some.items()]
    return sizes, ranges, [len(part) + len(list(part)) for part in every.values()]
"""
    harness.check(source, tables.awkward(400), cuts=[150])


def test_a_join_does_not_move_a_container_for_each_of_its_items():
    source = """
def job(txns):
    sent = {}
    for t in txns:
        sent.setdefault(t.seq % 23, {})[t.small] = t.seq
    loops = []
    for a in sent:
        for b in sent[a]:
            if b not in sent or sent[a][b] % 5 == 0:
                continue
            for c in sent[b]:
                if c in sent and a in sent[c]:
                    loops.append((a, b, c, min(sent[a][b], sent[b][c], sent[c][a])))
    return loops
"""
    table = tables.awkward(400)
    harness.check(source, table, cuts=[150])
    explained = harness.split(source, table, threshold=0, explain=True).value.decode()
    assert "each piece gets a copy of `sent`" in explained


@pytest.mark.parametrize("missing", [0, 3])
def test_lengths_in_a_defaultdict(missing):
    source = f"""
from collections import defaultdict

def job(txns):
    every, some = defaultdict(set), defaultdict(set)
    for t in txns:
        if t.seq % 70 >= {missing}:
            every[t.seq % 70].add(t.small)
        if t.flag:
            some[t.seq % 70].add(t.small)
    shares = [(len(part), len(every[key])) for key, part in some.items() if len(every[key]) > 1]
    return shares{", list(every)" if missing else ""}
"""
    table = tables.awkward(400)
    harness.check(source, table, cuts=[150])
    explained = harness.split(source, table, threshold=0, explain=True).value.decode()
    assert missing or "a copy of" not in explained


ENTRIES = """
from dataclasses import dataclass

@dataclass
class Data:
    n: int = 0
    total: float = 0
    last: object = None

    @property
    def mean(self):
        return self.total / self.n

class Plain:
    def __init__(self):
        self.n, self.total, self.last = 0, 0, None

def job(txns):
    state = {{}}
    for t in txns:
        s = state.setdefault(t.seq % 70, {made})
        {n} += 1
        if t.seq % 70 < 60 and t.flag:
            {total} = {total} / 2 + t.x
            {last} = t.tag
    busy = [(key, s) for key, s in state.items() if {n} > 2]
    busy.sort(key=lambda item: (-{rank}, item[0]))
    return busy, state
"""


@pytest.mark.parametrize(
    "made, parts",
    [
        ("Data()", "s.n s.total s.last item[1].mean"),
        ("Plain()", "s.n s.total s.last item[1].total"),
        ("{'n': 0, 'total': 0, 'last': None}", "s['n'] s['total'] s['last'] item[1]['total']"),
        ("[0, 0, None]", "s[0] s[1] s[2] item[1][1]"),
    ],
)
def test_small_entries_of_mixed_kinds_stay_in_columns(made, parts):
    names = dict(zip(("n", "total", "last", "rank"), parts.split()))
    source, table = ENTRIES.format(made=made, **names), tables.awkward(400)
    harness.check(source, table, cuts=[20, 150])
    run = harness.split(source, table, threshold=0)
    assert len(run.programs) > 1 and run.engines == {"native"}
    assert not any("unbox" in program for program in run.programs)


@pytest.mark.parametrize("entry", ["[part, part]", "{'a': part, 'b': (part, 1)}"])
def test_a_part_in_two_columns_stays_one(entry):
    source = f"""
def job(txns):
    entries = {{}}
    for t in txns:
        part = [t.small]
        entries[t.seq % 70] = {entry}
    for entry in entries.values():
        entry[0 if isinstance(entry, list) else 'a'].append(0)
    return entries
"""
    harness.check(source, tables.awkward(200), cuts=[150])
