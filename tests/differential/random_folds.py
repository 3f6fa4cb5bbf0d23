"""Random programs whose state is of the less common kinds that the analysis has a rule for.

Run it as random_programs.py is run.
"""

import sys

import random_programs
import random_state
from random_state import State


def counted(e, v):
    x, k = e.number(), e.key()
    s = e.pick(v, f"{v}[{k}]")
    entry = e.pick("{'n': 0, 'low': 0, 'at': None}", "{'n': 0}", "{'n': 2, 'low': 5}")
    test = e.pick(f"{s}['n'] == 0", f"not {s}['n']", f"{s}['n'] == 1")
    steps = [
        f"if {test} or {x} < {s}['low']:\n    {s}['low'] = {x}\n    {s}['at'] = t.seq",
        e.pick(f"{s}['n'] += 1", f"if {e.condition()}:\n    {s}['n'] += 1"),
    ]
    setup = entry if s == v else f"defaultdict(lambda: {entry})"
    return State(f"{v} = {setup}", "\n".join(steps[:: e.pick(1, 1, -1)]))


def tied(e, v):
    x, op = e.pick("t.small", "t.flag", e.number()), e.pick("<", ">")
    body = e.pick(
        f"if {x} {op} {v}:\n    {v}, {v}_by = {x}, [t.seq]\n"
        f"elif {x} == {v}:\n    {v}_by.append(t.k)",
        f"if {x} {op} {v} or ({x} == {v} and [t.x] < {v}_by):\n    {v}, {v}_by = {x}, [t.x]",
        f"if {x} {op}= {v}:\n    {v}_by.append({v})\n    {v} = {x}",
    )
    return State(f"{v}, {v}_by = 1, []", body, result=f"({v}, {v}_by)")


def sorted_top(e, v):
    r, size = e.rank(), e.pick("3", "n", "1", "n - 2")
    order = e.pick("", "reverse=True", "key=lambda p: p[0]", "key=lambda p: p[0], reverse=True")
    add, over = f"{v}.append(({r}, t.tag))\n", f"if len({v}) > {size}:\n    "
    body = e.pick(
        f"{add}{v}.sort({order})\ndel {v}[{size}:]",
        f"{add}{v}.sort({order})\n{over}{v}.pop({e.pick('', '0')})",
        f"{add}{v} = sorted({v}, {order})[:{size}]",
        f"{add}{over}{v}.remove({e.pick('min', 'max')}({v}))",
        f"{v} = heapq.nlargest({size}, {v} + [{r}])",
    )
    return State(f"{v} = []", body)


def newest_item(e, v):
    c, x = e.condition(), e.number()
    change = f"{v}_s[1] += {x}"
    body = e.pick(
        f"if not {v} or {c}:\n    {v}.append([t.seq, 0])\n{v}[-1][1] += {x}",
        f"if {v} and {v}[-1][0] == t.k:\n    {v}[-1] = (t.k, {x})\nelse:\n    {v}.append((t.k, 0))",
        f"if {v}_s is None or {c}:\n    {v}_s = [t.seq, 0]\n    {v}.append({v}_s)\n{change}",
        f"if {v}_s is None or t.flag:\n    {v}_s = [t.k, 0]\n    if {c}:\n"
        f"        {v}.append({v}_s)\n{change}",
        f"{v}_s = {v}_open.get(t.k)\nif {v}_s is None or {c}:\n"
        f"    {v}_s = {v}_open[t.k] = [t.seq, 0]\n    {v}.append({v}_s)\n{change}",
    )
    return State(f"{v}, {v}_s, {v}_open = [], None, {{}}", body)


def capped(e, v):
    k, room = e.key(), f"len({v}) {e.pick('<', '<=', '!=', '>')} n"
    setup, add = e.pick(("set()", f"{v}.add({k})"), ("[]", f"{v}.append({k})"))
    tests = [f"{k} not in {v}", room, e.condition()][: e.pick(2, 3)][:: e.pick(1, -1)]
    test = tests[0] + "".join(f" {e.pick('and', 'and', 'or')} {more}" for more in tests[1:])
    body = f"if {test}:\n    {add}\n    {v}_at.append(t.seq)"
    return State(f"{v}, {v}_at = {setup}, []", body, result=f"({v}, {v}_at)")


def rebuilt(e, v):
    k, x, (left, right) = e.key(), e.number(), e.pick("()", "[]")
    first = e.pick("0, 0", f"0, {x}", "1, -0.0")
    other = e.pick(f"b + {x}", f"max(b, {x})", x, "b", "a", f"b ^ {e.integer()}")
    body = f"a, b = {v}.get({k}, {left}{first}{right})\n{v}[{k}] = {left}a + 1, {other}{right}"
    return State(f"{v} = {{}}", body)


def remembered(e, v):
    value = e.pick("t.small * 3", "str(t.small)", "10 // t.small", e.number())
    body = e.pick(
        f"if t.small not in {v}:\n    {v}[t.small] = {value}\nseen = {v}[t.small]",
        f"seen = {v}.get(t.small)\nif seen is None:\n    seen = {v}[t.small] = {value}",
    )
    return State(f"{v}, {v}_out = {{}}, []", f"{body}\n{v}_out.append(seen)", (), f"({v}, {v}_out)")


def ordered_sets(e, v):
    body = f"{v}[t.k].add({e.pick('t.seq * 8', 't.tag', 't.big')})\n{v}_n += len({v}[t.k])"
    result = f"({v}_n, [list(s) for s in {v}.values()])"
    return State(f"{v}, {v}_n = defaultdict(set), 0", body, (), result)


KINDS = [counted, tied, sorted_top, newest_item, capped, rebuilt, remembered, ordered_sets]

if __name__ == "__main__":
    random_state.KINDS[:] = KINDS
    sys.exit(random_programs.main(*map(int, sys.argv[1:])))
