"""Random folds at keys with many values, into entries with one field or several.

    python3 random_aggregates.py FIRST_SEED COUNT
"""

import random
import sys
import textwrap

import harness
import tables

KEYS = ["t.tag", "t.note", "t.blob", "t.maybe", "t.seq % 97", "(t.blob, t.small)", "(t.note, t.k)"]
KEYS += ["t.tag if t.flag else t.note", "f'{t.tag}-{t.seq % 50}'", "(t.tag, (t.flag, t.blob))"]
TESTS = ["True", "True", "t.note is not None", "t.maybe is not None", "t.seq % 5"]
DECIMAL_STARTS = ["0", "Decimal(0)", "Decimal('0.00')", "Decimal('-0.0')", "Decimal('0E-27')"]
DECIMAL_STARTS += ["Decimal('1E+26')", "Decimal('1E-7')", "10**27", "Decimal('5E+2')"]
DECIMALS = ["t.price", "t.price", "-t.price", "t.price * t.small", "t.price / 7", "t.price * t.big"]
DECIMALS += ["(t.price if t.flag else t.small)", "t.price * Decimal('0.00125')"]
CONTEXTS = ["pass"] * 5 + [
    "c.prec = 5",
    "c.rounding = ROUND_FLOOR",
    "c.capitals = 0",
    "c.prec = 26",
]
OTHERS = ["pass", "if t.seq % 40 == 0: few[{key}] += t.flag", "if t.seq < 9: seen[{key}] = 0"]
READERS = [
    "return list(d.items()), few, seen",
    "return len(d), [(k, v) for k, v in d.items()]",
    "out = []\nfor k, v in d.items():\n    out.append((k, repr({first})))\nreturn out",
]

JOB = """\
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from decimal import ROUND_FLOOR, Decimal, localcontext

@dataclass
class Entry:
{fields}

def job(txns):
    d, few, seen = {start}, Counter(), {{}}
    with localcontext() as c:
        {context}
        for t in txns:
            if {test}:
{body}
{reader}
"""


def make_field(r):
    """Its start, and what a record does to `{f}`."""
    return r.choice(
        [
            ("0", "{f} += 1"),
            ("0", "{f} += t.flag"),
            ("0", "{f} += t.big"),
            ("0", "if t.small > 3: {f} -= t.small"),
            ("0.0", "{f} += t.x"),
            ("0.0", "{f} = max({f}, t.x)"),
            ("None", "{f} = t.note"),
            ("None", "{f} = (t.tag, t.seq)"),
            ("set()", "{f}.add(t.small)"),
            ("[]", "{f}.append(t.tag)"),
            *[(r.choice(DECIMAL_STARTS), "{f} += " + r.choice(DECIMALS)) for _ in range(4)],
        ]
    )


def make_job(r):
    shape = r.choice(["scalar", "scalar", "object", "list", "dict"])
    fields = [make_field(r) for _ in range(1 if shape == "scalar" else r.randrange(1, 5))]
    starts = [start for start, _ in fields]
    factory, place = {
        "scalar": (starts[0], ""),
        "object": ("Entry()", ".f{}"),
        "list": (f"[{', '.join(starts)}]", "[{}]"),
        "dict": ("{" + ", ".join(f"'f{i}': {s}" for i, s in enumerate(starts)) + "}", "['f{}']"),
    }[shape]
    key = r.choice(KEYS)
    start, entry, body = f"defaultdict(lambda: {factory})", f"d[{key}]", []
    if shape != "scalar" and r.random() < 0.5:
        start, entry, body = "{}", "e", [f"e = d.setdefault({key}, {factory})"]
    body += [update.format(f=entry + place.format(i)) for i, (_, update) in enumerate(fields)]
    body += [r.choice(OTHERS).format(key=key)]
    return JOB.format(
        fields="\n".join(
            f"    f{i}: object = field(default_factory=lambda: {start})"
            for i, start in enumerate(starts)
        ),
        start=start,
        context=r.choice(CONTEXTS),
        test=r.choice(TESTS),
        body=textwrap.indent("\n".join(body), " " * 16),
        reader=textwrap.indent(r.choice(READERS).format(first="v" + place.format(0)), " " * 4),
    )


def check_seed(seed):
    """Returns the probes so far."""
    r = random.Random(seed)
    size = r.choice([150] * 5 + [7000])
    source, table = make_job(r), tables.awkward(size, seed % 3)
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        options = dict(native=r.random() < 0.8, piece_records=size // r.choice([1, 4, 30]))
        run = harness.split(source, table, seed=seed, threshold=r.choice([0, 0, 4, 40]), **options)
        assert harness.answer_of(run) == expected, f"seed {seed}:\n{source}"
    return run.probes


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for seed in range(first, first + count):
        check_seed(seed)
    print(f"{count} jobs were right")
