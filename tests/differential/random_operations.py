"""Random operations on numbers, text, Decimals and times, with the edge values of each.

An expression is kept, filtered by, grouped by, summed or ranked, since native code has other forms
of it in its vector loops. Or its type is tested, which the analysis may settle by inference.

random_operations.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_operations.py SEED                            prints and checks one
"""

import datetime
import decimal
import functools
import math
import random
import re
import sys

import harness
import soak
import tables
from operation_forms import FORMS

UTC = datetime.timezone.utc
INTS = [0, 1, -1, 2, 7, -7, 64, 1000, 86400, 2**31, 2**53, 2**53 + 1, 2**63 - 1, -(2**63)]
FLOATS = [
    0.0,
    -0.0,
    1.0,
    -1.0,
    0.5,
    2.5,
    -2.5,
    2.675,
    0.1,
    1e-5,
    1e15,
    1e16,
    1e22,
    710.0,
    2.0**53,
]
FLOATS += [2.0**63, 1e308, 5e-324, 999.9995, -0.004, math.inf, -math.inf, math.nan]
DECIMALS = "0 -0 0.00 -0.00 1 0.5 -0.5 2.5 1.005 1E+3 0E+2 1E-7 1E-30 999999999999999".split()
DECIMALS += ["36028797018963967", "9007199254740993", "0.1", "12345678901234567890.123456789"]
TEXTS = [
    "",
    "a",
    "12",
    "-7",
    "+3",
    "1.5",
    "1.",
    "-.5",
    "1e3",
    "007",
    "1_0",
    " 4 ",
    "nan",
    "٣",
    "-0",
]
LETTERS = [*"aaAb  ,,1-é", *"\t\n\x1c\x85\xa0\0ßİǅΣ送😀²\u0301"]
INSTANTS = [(1, 1, 1), (999, 12, 31), (1970, 1, 1), (2000, 2, 29), (2021, 1, 3), (2024, 12, 30)]
INSTANTS += [(2026, 3, 8, 7), (2026, 11, 1, 6), (2026, 11, 1, 5, 30), (9999, 12, 31, 23, 59, 59)]
COLUMNS = dict(g="int", id="int", i="int", j="int", k="int", m="int?", b="bool", x="float")
COLUMNS |= dict(y="float", p="decimal", q="decimal", s="str", u="str", o="str?", z="bytes")
COLUMNS |= dict(at="timestamp", on="timestamp")

PRELUDE = """\
import hashlib, math, statistics, unicodedata, zlib
from collections import Counter, OrderedDict, defaultdict, deque
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from zoneinfo import ZoneInfo
def job(txns):
    n, rate, word, cent, gap = 3, 2.5, 'a,', Decimal('0.01'), timedelta(seconds=-90.5)
    zone, fixed = ZoneInfo('America/New_York'), timezone(timedelta(hours=5, minutes=30))
    start = datetime(2026, 11, 1, 1, 30, tzinfo=zone)
    out, counts, firsts, best = [], Counter(), {}, None
"""
ERRORS = ["ZeroDivisionError", "OverflowError", "ArithmeticError", "ValueError", "TypeError"]
ERRORS += ["LookupError", "AttributeError", "OSError"]
# A NaN that is kept would make the loop sequential.
USES = [
    "v = <*>; out.append(v if v == v else 'nan')",
    "v = <*>; out.append(v if v == v else 'nan')",
    "v = <*>; counts[v is None, isinstance(v, bool), isinstance(v, int), isinstance(v, str)] += 1",
    "v = <*>; counts[isinstance(v, float), isinstance(v, Decimal), isinstance(v, bytes)] += 1",
    "v = <*>; counts[isinstance(v, date), isinstance(v, datetime), isinstance(v, timedelta)] += 1",
    "if <b>: out.append(t.id)",
    "if <b> and <b>: counts[t.g] += 1",
    "v = <#>; counts[v if v == v else 'nan'] += 1",
    "if <b>: counts[<k>, <s>] += <k>",
    "counts[t.k] += <+>",
    "v = <#>; firsts.setdefault(v if v == v else 'nan', t.id)",
    "v = <#>\n@if v == v and (best is None or v > best): best = v",
]
CHOICES = {"*": "iiffddssssbtttaelyhooo", "#": "ifdsstaeb", "+": "ifdb"}


@functools.cache
def table(seed, odd):
    """A share `odd` of its values are edge values."""
    r = random.Random(seed)

    def value(edges, usual):
        return r.choice(edges) if r.random() < odd else usual

    def text():
        letters = LETTERS if r.random() < odd else LETTERS[:11]
        return value(TEXTS, "".join(r.choices(letters, k=r.choice([1, 1, 2, 3, 5, 9, 17, 70]))))

    def instant():
        usual = datetime.datetime(2026, 1, 1) + datetime.timedelta(
            r.randrange(-400, 400), r.randrange(86400), r.choice([0, 0, 500000, 999999])
        )
        return value([datetime.datetime(*each) for each in INSTANTS], usual).replace(tzinfo=UTC)

    makers = {
        "int": lambda: value(INTS, r.randrange(-1000, 3000)),
        "int?": lambda: value([None], r.randrange(4)),
        "bool": lambda: r.random() < 0.5,
        "float": lambda: value(FLOATS, r.randrange(-4000, 9000) / r.choice([1, 8, 100, 1000])),
        "decimal": lambda: decimal.Decimal(
            value(DECIMALS, f"{r.randrange(-900, 9000)}E-{r.randrange(4)}")
        ),
        "str": text,
        "str?": lambda: value([None], text()),
        "bytes": lambda: text().encode()[:6],
        "timestamp": instant,
    }
    rows = [
        {name: makers[kind]() for name, kind in COLUMNS.items()}
        | {"g": number // 40, "id": number, "k": r.randrange(-3, 8)}
        for number in range(400)
    ]
    return tables.Table(COLUMNS, ("g", "id"), rows)


def format_spec(r):
    parts = [["<", ">", "^", "=", "*>", "0<", "0=", "é^"], "+- ", "z", "#", "0", ["1", "6", "12"]]
    parts += [",_", [".0", ".1", ".2", ".17"]]
    odds = [0.3, 0.3, 0.03, 0.03, 0.3, 0.5, 0.2, 0.4]
    chosen = [r.choice(part) for part, each in zip(parts, odds) if r.random() < each]
    return "".join(chosen) + r.choice(["", "", *"ffffdd%%sxeg"])


def percent_spec(r):
    size = r.choice(["", "", "0", "-", "+"]) + r.choice(["", "6", "08", ".2", "9.0", "."])
    return f"{r.choice(['', 'a ', '%%'])}%{size}{r.choice('ssddffrxg')}"


def time_spec(r):
    fields = [*(f"%{letter}" for letter in "YYymmddHHMSfjaBUVGIpzZ%"), "%-d", " ", "-", "é"]
    return "".join(r.choices(fields, k=r.randint(1, 4)))


SPECS = {"p": format_spec, "r": percent_spec, "c": time_spec}


def spell(r, template, depth):
    def part(match):
        kind = r.choice(CHOICES.get(match[1], match[1]))
        if kind in SPECS:
            return repr(SPECS[kind](r))
        leaves, operations = FORMS[kind]
        if depth == 0 or (depth < 3 and r.random() < (0.9 if kind == "k" else 0.6)):
            return f"({r.choice(leaves)})"
        return spell(r, r.choice(operations), depth - 1)

    return re.sub(r"<([a-z*#+])>", part, template)


def write(seed):
    r = random.Random(seed)
    use = spell(r, r.choice(USES), 3)
    if r.random() < 0.25:
        body = "        " + use.replace("\n@", "\n        ") + "\n"
    else:
        body = "        try:\n            " + use.replace("\n@", "\n            ") + "\n"
        body += "".join(f"        except {e}:\n            out.append({e!r})\n" for e in ERRORS)
    return f"{PRELUDE}    for t in txns:\n{body}    return out, counts, firsts, best\n"


def check(source, seed):
    """Asserts CPython's answer, and says how the loop ran."""
    rows = table(seed // 200 % 50, [0.02, 0.5, 0.2][seed // 200 % 3])
    with harness.job_module() as module:
        expected = harness.reference(module, source, rows, "job", {})
        run = harness.split(source, rows, seed=seed, piece_records=200)
        answer = harness.answer_of(run)
    assert answer == expected, f"{source}\n{harness.first_difference(answer, expected)}"
    return " ".join([*run.modes, *run.engines])


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
