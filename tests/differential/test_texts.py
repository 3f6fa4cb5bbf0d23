"""Rules that a job makes from text."""

import textwrap

import pytest
import tables
from harness import check

TABLE = tables.awkward(200)
PRELUDE = """\
import ast, math
from collections import Counter, defaultdict
LIMIT, calls = 20, 0
def is_odd(n):
    return n % 2
def bump():
    global calls
    calls += 1
    return 1
class Rule:
    def __init__(self, text):
        self.code = compile(text, "<rule>", "eval")
    def matches(self, t):
        return eval(self.code, {"__builtins__": {"abs": abs}}, t)
def job(txns):
    hits = Counter()
"""


def run_of(before, value, body=""):
    loop = "for t in txns:\n" + textwrap.indent(f"{body}\nhits[{value}] += 1", "    ")
    source = PRELUDE + textwrap.indent(f"{before}\n{loop}\nreturn hits\n", "    ")
    return check(source, TABLE, cuts=(30,))


def compiled(text):
    return f"rule = compile({text!r}, '<rule>', 'eval')"


@pytest.mark.parametrize(
    "job",
    [
        ("rule = eval('lambda t: ' + 't.x > LIMIT and is_odd(t.k)')", "rule(t)"),
        ("rule = eval('lambda t: math.floor(t.x) > 3', {'math': math})", "rule(t)"),
        (compiled("x > 3 and note is None and tag in ('a', 'b')"), "eval(rule, {}, t)"),
        (compiled("abs(x) > 30"), "eval(rule, {}, dict(t))"),
        (compiled("abs(x) > 30"), "eval(rule, dict(t))"),
        (compiled("t.tag.upper()"), "eval(rule, {'__builtins__': None}, {'t': t})"),
        (compiled("math.floor(x / step)"), "eval(rule, {'math': math}, {**t, 'step': 50})"),
        (compiled("any(c in tag for c in 'ab')"), "eval(rule, {**t})"),
        (compiled("t.x > LIMIT + low") + "\nlow = 2", "eval(rule)"),
        (compiled("min(a, b)"), "eval(rule, {}, row)", "row = {'a': t.k}\nrow['b'] = t.small"),
        ("rule = compile(ast.parse('k > 2', mode='eval'), 'r', mode='eval')", "eval(rule, {}, t)"),
        ("rules = [Rule('abs(x) > 9'), Rule('flag')]", "sum(r.matches(t) for r in rules)"),
        (
            "rules = {'a': 'x > 9', 'b': ' k == 1  # one'}",
            "0",
            "for name, text in rules.items():\n    hits[name] += eval(text, {}, t)",
        ),
    ],
)
def test_a_rule_is_native_and_parallel(job):
    run = run_of(*job)
    assert run.modes == {"parallel"} and run.engines == {"native"}, run.reasons
    assert not run.exception and run.passes[0]["rounds"] <= 3


def test_the_driver_makes_only_the_call_that_gives_globals_their_builtins():
    run = run_of(compiled("max(k, floor)") + "\nnames = {'floor': 3}", "eval(rule, names, t)")
    assert run.modes == {"parallel"} and run.passes[0]["rounds"] == 2


@pytest.mark.parametrize(
    "job",
    [
        ("", "eval('bump() + calls')"),
        ("n = 0", "eval('n')", "if t.flag:\n    n = t.k"),
        ("", "eval('any(c in tag for c in \"ab\")', {}, t)"),
        ("", "eval('k > 5 and absent', {}, t)"),
        ("", "eval('abs(k)', {'__builtins__': {}}, t)"),
        ("", "eval('k +', {}, t)"),
        ("", "eval('1) + (2', {}, t)"),
        ("", "eval('maybe + 1', {}, t)"),
        ("", "eval(f'{t.k} + 1')"),
        ("", "eval('t.k', None)"),
        ("", "eval('abs', {}, row) == 0", "row = defaultdict(int)"),
        ("", "eval('abs', {}, row) == 1", "row = {'a': 1}\nif t.flag:\n    row['abs'] = 1"),
        ("names = {}", "t.seq > 99 and eval('k', names, t), len(names)"),
        ("", "eval('k', row), len(row)", "row = dict(t)"),
        ("last = []", "eval('last.append(t.tag) or last[0] is t.tag')"),
        ("run = eval\nfor t in txns:\n    n = t.k\nhits[run('n')] = 1", "0"),
        ("for t in txns:\n    n = t.k\nhits[eval('n')] = 1", "0"),
        ("xs = [t.x for t in txns]\ndef f():\n    return len(xs), eval('type(xs) == list')", "f()"),
        (
            "xs = [t.x for t in txns]\ndef f():\n    return len(xs), type(locals()['xs'])",
            "str(f())",
        ),
        ("LIMIT = 1\ndel LIMIT", "0", "try:\n    eval('LIMIT')\nexcept NameError:\n    continue"),
        ("", "eval('max([k, small], key=lambda v: v % m)', {'m': 3}, t)"),
        ("", "eval('list({1, 9, 17})[k % 3]', {}, t)"),
        ("", "0", "try:\n    eval('absent', {}, dict(t))\nexcept NameError:\n    hits[1] += 1"),
    ],
)
def test_near_misses_get_cpythons_answer(job):
    run_of(*job)
