"""Random loops that keep values whose kind changes from one stretch of records to the next, so that
a column of calls must change its form midway, and pieces of different forms must be joined.

random_columns.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_columns.py SEED                            prints and checks one
"""

import random
import sys

import harness
import soak
import tables
from random_collections import indent

PRELUDE = """\
from collections import Counter, defaultdict, namedtuple
from datetime import timedelta
from decimal import Decimal
Pair, Twin = namedtuple('Pair', 'a b'), namedtuple('Twin', 'a b')
def job(txns):
    out, counts, last, groups, seen = [], Counter(), {}, defaultdict(list), set()
    for t in txns:
"""
TABLE = tables.awkward(120)
SCALARS = ["None", "t.k", "t.big", "t.big * 4", "t.maybe", "t.flag", "t.x", "float(t.k)", "-0.0"]
SCALARS += ["t.tag", "t.note", "t.tag.upper()", "t.tag[1:]", "f'{t.seq}'", "''", "t.blob", "b'a'"]
SCALARS += ["t.price", "Decimal(t.k)", "t.price / 7", "-(t.price * 0)", "Decimal('1E+3')"]
SCALARS += ["t.at", "t.at.date()", "t.at.replace(tzinfo=None)", "timedelta(t.small)", "t"]
FROZEN = ["({},)", "({}, {})", "({}, {})", "Pair({}, {})", "Twin({}, {})", "({}, {}, {})", "()"]
MUTABLE = ["[{}]", "[{}, {}]", "{{'a': {}}}", "[]"]
TESTS = ["t.seq < 3", "t.seq < 50", "t.seq == 77", "t.k < 2", "t.k > 8", "t.flag", "t.seq % 2"]
EFFECTS = [
    "out.append({value})",
    "out.append((t.seq, {value}))",
    "counts[{key}] += 1",
    "counts[t.flag, {key}] += t.x",
    "last[{key}] = {value}",
    "last[t.k] = {value}",
    "last.setdefault({key}, {value})",
    "groups[{key}].append({value})",
    "if {key} not in seen:\n    seen.add({key})\n    out.append(t.seq)",
    "if len(groups[t.small]) < 3:\n    groups[t.small].append({value})",
]


def value(r, shapes, depth=0):
    chance = r.random() + 0.3 * depth
    if chance < 0.5:
        first, second = value(r, shapes, depth + 1), value(r, shapes, depth + 1)
        return f"({first} if {r.choice(TESTS)} else {second})"
    if chance < 0.85:
        return r.choice(shapes).format(*(value(r, shapes, depth + 1) for _ in range(3)))
    return r.choice(SCALARS)


def write(seed):
    r = random.Random(seed)
    body = "\n".join(
        effect.format(key=value(r, FROZEN), value=value(r, FROZEN + MUTABLE))
        for effect in r.choices(EFFECTS, k=2)
    )
    result = "out, [list(d.items()) for d in (counts, last, groups)], len(seen)"
    return f"{PRELUDE}{indent(indent(body))}\n    return {result}\n"


def check(source, seed):
    """Asserts CPython's answer, and says which engines ran."""
    run = harness.check(source, TABLE, seed=seed, cuts=[random.Random(seed).choice([5, 30, 200])])
    return " ".join(sorted(run.engines))


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
