"""Containers that a record makes only to read or merge, and choices among the loop's own."""

import textwrap

import pytest
import random_merges
import tables
from harness import check
from seeds import side_by_side

TABLE = tables.awkward(200)
PRELUDE = """\
from collections import Counter, defaultdict, namedtuple
from dataclasses import dataclass
Bins = namedtuple("Bins", "tag size")
@dataclass
class Row:
    tag: str
    size: int = 0
def bins_of(t):
    if t.maybe is None:
        return {"tag": "none", "size": 0}
    if t.flag:
        return {"tag": t.tag, "size": t.small, "odd": t.maybe}
    return dict(tag=t.tag, size=t.maybe)
def pair_of(t):
    if t.flag:
        return t.tag, t.small
    return "plain", 0
def row_of(t):
    if t.flag:
        return Row(t.tag, t.small)
    return Row("plain")
def names_of(t):
    return [t.tag, "flag"] if t.flag else [t.tag] if t.small else []
def label(tag, size):
    return tag if size else "empty"
class Tally:
    def __init__(self):
        self.good, self.bad = Counter(), Counter()
    def side(self, t):
        if t.flag:
            return self.bad
        return self.good
def job(txns):
    good, bad, other, tally = Counter(), Counter(), Counter(), Tally()
    last, lows, highs, seen = {}, [], [], set()
    for t in txns:
"""


def run_of(body):
    ending = "\n    return good, bad, other, vars(tally), last, lows, highs, sorted(seen)\n"
    return check(PRELUDE + textwrap.indent(body, " " * 8) + ending, TABLE, cuts=(30,))


@pytest.mark.parametrize(
    "body",
    [
        "bins = {'a': t.tag, 'b': str(t.small)}\n(bad if t.flag else good).update(bins.items())",
        "good.update(bins_of(t).items())",
        "good.update(zip(('a', 'b'), [t.tag, t.small]))",
        "good.update(f'{k}={v}' for k, v in bins_of(t).items())",
        "good.update(n=1, x=t.x)",
        "good.update({t.tag: t.x})",
        "good.subtract([t.tag, t.note])",
        "tally.side(t).update(enumerate(pair_of(t)))",
        "tally.side(t).update(names_of(t))",
        "row = row_of(t)\ngood[row.tag] += row.size",
        "side = good\nif t.flag:\n    side = bad\nfor name in names_of(t):\n    side[name] += 1",
        "side = good if t.small < 0 else bad if t.flag else other\nside[t.tag] += t.x",
        "(good, bad)[t.flag][t.tag] += 1",
        "{'a': good, 'b': bad}.get(t.tag, other)[t.small] += 1",
        "(highs if t.x > 20 else lows).extend([t.seq, t.small])",
        "bins = {**bins_of(t), 'k': t.k}\ngood.update(bins.items())",
        "bins = bins_of(t) | {'k': t.k}\ngood[bins.pop('odd', -1)] += len(bins)",
        "good.update({k: v for k, v in dict(a=t.small, b=t.k).items() if v > 2}.keys())",
        "good[{'a': t.small, 'b': t.k}.get(t.tag, 0)] += 1",
        "parts = {'size': t.small, 'tag': t.tag}\ngood[label(**parts)] += Row(**parts).size",
        "good[Bins(**dict(zip(('tag', 'size'), pair_of(t)))).tag] += 1",
        "last.update({t.tag: t.seq})",
        "last.update(a=t.seq, b=t.x)",
        "seen |= {t.tag, 'any'}",
    ],
)
def test_they_are_not_made_and_all_changes_are_folded(body):
    run = run_of(body)
    program = run.programs[0]
    assert run.modes == {"parallel"} and run.engines == {"native"}, program
    piece = program.partition("function f1")[0]
    assert not any(f"= {op} " in piece for op in ("list", "dict", "object", "for_each")), program


@pytest.mark.parametrize("change", ["{}.update(d)", "{}['a'] = 1", "{}.setdefault('a', 1)"])
@pytest.mark.parametrize("choice", ["[last, own][t.k % 2 :][0]", "max([last, own], key=len)"])
def test_a_change_that_may_be_to_the_loops_container_or_the_records_is_seen(choice, change):
    run_of(
        "d, own = {t.tag: 1, 'a': 2}, dict.fromkeys(range(t.seq % 9))\n"
        f"{change.format(choice)}\n"
        "if t.flag:\n    lows.append(0)\n"
        "good['a' in own] += 1"
    )


def test_random_merges():
    reached = [word for words in side_by_side(random_merges.reached_by, 80) for word in words]
    assert reached.count("parallel") >= 25
    rewrites = """chosen_containers followed_texts merged_containers merged_items
        picked_entries spread_keywords table_stretches whole_records"""
    assert [name for name in rewrites.split() if reached.count(name) < 3] == []
