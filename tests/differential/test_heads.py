"""Lists that are sorted and then cut to their start, of which pieces keep only the best items."""

import itertools
import random
import textwrap

import pytest
from harness import check, split
from tables import Table


def make_table():
    rng = random.Random(1)
    rows = [
        dict(id=i, x=rng.randrange(400), tag=rng.choice(["a", "b", None]), rare="r")
        for i in range(600)
    ]
    rows[450]["rare"] = None
    return Table(dict(id="int", x="int", tag="str?", rare="str?"), ("id",), rows)


TABLE = make_table()
PRELUDE = """\
import heapq
def stops(t):
    return next(iter([] if t.id == 300 else [t.x]))
def job(txns, page=2, size=3, back=-4, half=1.5):
    start = page * size
"""
COMPREHENSION = "rows = [{item} for t in txns if t.x % 3]\n"
LOOP = "rows = []\nfor t in txns:\n    if t.x % 3:\n        rows.append({item})\n"
FORMS = [
    COMPREHENSION + "rows.sort({options})\nreturn rows[{cut}]",
    COMPREHENSION + "return sorted(rows, {options})[{cut}]",
    "return sorted([{item} for t in txns if t.x % 3], {options})[{cut}]",
    "best = sorted(({item} for t in txns), {options})\nreturn best[{cut}]",
    LOOP + "rows.sort({options})\nreturn rows[{cut}]",
    LOOP + "return sorted(rows, {options})[{cut}]",
]
HEADS = [":size", "page * size : (page + 1) * size", "start : start + size", "0", "2:5"]
OTHER_CUTS = ["back:size", "size:back", ":half", "-1", "1:9:2", "5:2", "start:", "900"]
ITEMS = ["(t.x, t.id)", "(t.x, t.tag)", "(t.x, t.id, t.rare)", "(stops(t), t.id)", "[t.x, {}]"]
OPTIONS = ["", "reverse=True", "key=lambda row: -row[0]", "key=lambda row: 1 / (row[0] - 7)"]


def source_of(body):
    return PRELUDE + textwrap.indent(body, "    ")


def bytes_sent(source):
    run = split(source, TABLE, piece_records=200)
    return sum(each["result_bytes"] for each in run.passes)


ALL_BYTES = source_of("return [(t.x, t.id) for t in txns if t.x % 3]")


@pytest.mark.parametrize("form, cut", itertools.product(FORMS, HEADS))
def test_only_the_head_leaves_the_pieces(form, cut):
    source = source_of(form.format(item="(t.x, t.id)", options="reverse=True", cut=cut))
    check(source, TABLE, cuts=[200])
    assert bytes_sent(source) < bytes_sent(ALL_BYTES) / 3


def test_a_part_that_could_be_none_does_not_keep_the_whole_list():
    source = source_of(
        "rows = []\nfor t in txns:\n    if t.id != 450:\n        rows.append((t.x, t.id, t.rare))\n"
        "return sorted(rows)[:size]"
    )
    check(source, TABLE, cuts=[200])
    assert bytes_sent(source) < bytes_sent(ALL_BYTES) / 3


@pytest.mark.parametrize("seed", range(60))
def test_any_cut_of_any_items_is_exact(seed):
    rng = random.Random(seed)
    form, item, options, cut = map(rng.choice, (FORMS, ITEMS, OPTIONS, HEADS + OTHER_CUTS))
    check(source_of(form.format(item=item, options=options, cut=cut)), TABLE, cuts=[90], seed=seed)


@pytest.mark.parametrize(
    "body",
    [
        "sorted = lambda rows: rows\nrows = [t.x for t in txns]\nrows.sort()\nreturn rows[:3]",
        "rows = [t.x for t in txns]\nrows.sort(key=lambda x: x - len(rows))\nreturn rows[:3]",
        "rows = [t.x for t in txns]\nrows.sort()\nsize += 5\nreturn rows[:size + 1]",
        "rows = [t.x for t in txns]\nrows.sort()\nstart = 20\nreturn rows[start : start + 2]",
        "try:\n    rows = [t.tag for t in txns]\n    rows.sort()\nexcept TypeError:\n    pass\n"
        "return rows[:1] != []",
        "by_id = {t.id: t for t in txns}\nreturn sorted([stops(t) for t in by_id.values()])[:2]",
        "rows = [t.x for t in txns]\nreturn print(1), sorted(rows)[:2]",
        "rows = [t.x for t in txns]\nbest = [-x for x in sorted(rows)[:9]]\nbest.sort()\n"
        "return best[:2]",
        "rows = [t.x for t in txns]\nrows.sort()\nreturn [rows[:size] for size in (1, 50)]",
        "rows = []\nfor t in txns:\n    rows.append(t.x)\nreturn heapq.nlargest(start + 1, rows)",
    ],
)
def test_what_could_tell_is_left_as_written(body):
    check(source_of(body), TABLE, cuts=[90])
