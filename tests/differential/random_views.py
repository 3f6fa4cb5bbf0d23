"""Random loops that build a dict by the leading key and only just can, or cannot, raise. A view of
one that raises for another key, or that depends on another key, gives a wrong answer.

    random_views.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_views.py SEED                            prints and checks one
"""

import random
import sys

import harness
import random_programs
import soak
import tables
from random_expressions import Expressions
from random_programs import indent

STARTS = ["{}", "{}", "defaultdict(dict)", "defaultdict(Counter)", "OrderedDict()"] + [
    f"defaultdict(lambda: {entry})"
    for entry in ("defaultdict(int)", "{0: 0}", "{0: n}", "defaultdict(list)", "{0: 1 // (n - 1)}")
]
ENTRIES = ["{}", "{0: 0}", "Counter()", "defaultdict(int)", "{t.small: 1}", "{t.small: []}"]
RARE = ["t.k == 7", "t.k > 4", "t.seq % 9 == 0", "t.flag"]


def statement(e, depth):
    inner = e.pick("t.small", "t.small", "0", "t.tag", "key")
    row = e.pick("g[t.k]", "g[t.k]", "g[t.k]", "row", "g.get(t.k, {})", "g.setdefault(t.k, {})")
    entry, x = e.pick(*ENTRIES), e.pick("1", "t.x", e.number(1))
    if depth > 0 and e.chance(0.2):
        return f"{row}[{inner}] = 1\n{statement(e, depth - 1)}\n{row}[{inner}] += 1"
    if depth > 0 and e.chance(0.45):
        body = indent(block(e, depth - 1))
        test = e.pick(
            *(
                f"{key} {relation} {where}"
                for key, where in (("t.k", "g"), (inner, row)) * 2
                for relation in ("in", "not in")
            ),
            f"{inner} in {row} and {row}[{inner}] != 1",
            f"{inner} not in {row} or t.flag",
            e.pick(*RARE),
            e.condition(1),
        )
        return e.pick(
            *[f"if {test}:\n{body}"] * 4,
            *[f"if {test}:\n{body}\nelse:\n{indent(block(e, depth - 1))}"] * 2,
            f"if {test}:\n    continue",
            f"for key in (0, t.small):\n{body}",
            f"try:\n{body}\nexcept KeyError:\n    g[t.k] = {entry}",
        )
    return e.pick(
        *[f"if t.k not in g:\n    g[t.k] = {entry}"] * 3,
        *[f"{row}[{inner}] = {x}"] * 3,
        *[f"{row}[{inner}] += {x}"] * 2,
        f"g[t.k] = {entry}",
        f"row = g[t.k] = {entry}",
        f"row = {row}",
        f"key = {e.pick('t.small', '0', 't.maybe')}",
        f"{row}[{inner}] = {row}.get({inner}, 0) + {x}",
        f"{row}[{inner}] = []",
        f"{row}.setdefault({inner}, []).append({e.item()})",
        f"{row}[{inner}].append({x})",
        f"{row}.pop({inner}, None)",
        "g.pop(t.k, None)",
        f"h[t.k] = {e.pick(x, row, e.item(), 'weights', 'h.get(t.k, 0) + 1', 'len(g)', 'key')}",
        f"h[t.k] = {row}[{inner}]",
    )


def block(e, depth):
    return "\n".join(statement(e, depth) for _ in range(e.pick(1, 1, 2, 2, 3)))


def spare_block(e):
    """A few steps on one entry. In a long loop, some other step nearly always spoils the proof."""
    steps = ["g[t.k] = {}", "g[t.k][0] = 1", "g[t.k] = {0: 1}", "g.pop(t.k, None)", "h[t.k] = 1"]
    steps += ["g[t.k].pop(0, None)", "g.setdefault(t.k, {})[t.small] = 1", "g[t.k][t.small] = 1"]
    tests = [*RARE, "t.k in g", "t.k not in g", "t.small in g[t.k]", "t.small not in g[t.k]"]
    chosen = [e.pick(*steps) for _ in range(e.pick(1, 2, 3))]
    chosen.append(e.pick("g[t.k][t.small] += 1", "g[t.k][t.small] = 2", "h[t.k] = g[t.k][0]"))
    return "\n".join(
        f"if {e.pick(*tests)}:\n    {step}" if e.chance(0.4) else step for step in chosen
    )


def write(seed):
    r = random.Random(seed)
    e = Expressions(r, wildness=r.choice([0, 0, 0.2]))
    steps = block(e, 2) if seed % 2 else spare_block(e)
    openings = ["row = g.setdefault(t.k, {})"] * ("row" in steps) + ["key = 0"] * ("key" in steps)
    if e.chance(0.3):
        openings.insert(0, f"if t.k not in g:\n    g[t.k] = {e.pick(*ENTRIES)}")
    steps = "\n".join([line for line in openings if e.chance(0.9)] + [steps])
    lines = [
        f"g, h = {e.pick(*STARTS)}, {{}}",
        "row, key = {}, 0",
        f"for t in txns:\n{indent(steps)}",
    ]
    lines += r.sample(["n = 0", "rate = -1", "weights['a'] = 9", "chosen.clear()"], 2)
    # No record has the key -1, so a lookup of it meets no exception that the proof has missed.
    keys = e.pick([-1], [-1], [0, 1], [3, 9])
    lines.append(f"return [(g.get(k), {e.pick('k', 'h.get(k)')}) for k in {keys}], weights")
    body = "\n".join(lines)
    helpers = [text for name, text in random_programs.HELPERS.items() if name in body]
    job = f"def job(txns, n, rate, chosen, weights):\n{indent(body)}\n"
    return "\n".join([random_programs.PRELUDE, *helpers, job])


def check(source, seed):
    table = tables.awkward(60, seed // 1000 % 50)
    parameters = dict(n=1 + seed % 3, rate=7.5, chosen={1, 7}, weights={"a": 2, "c": 0})
    run = harness.check(source, table, parameters=parameters, seed=seed, cuts=[5])
    if run.exception:
        return "raised"
    return "view" if sum(each["records"] for each in run.passes) < len(table.rows) else "built"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
