"""Random loops that merge containers, choose among them, draw numbers and change Decimal contexts.

python3 random_spellings.py 0 10000 8   # first seed, count, processes
"""

import random
import sys
import textwrap

import harness
import soak
import tables

PRELUDE = """
import csv, dataclasses, decimal, fnmatch, functools, hashlib, ipaddress, math, random, re, string
import copy, difflib, hmac, itertools, statistics, urllib.parse
from collections import Counter, OrderedDict, defaultdict, namedtuple
from decimal import Context, Decimal
@dataclasses.dataclass
class Row:
    a: int = 0
    b: int = 0
    c: float = 0.5
Pair = namedtuple('Pair', 'n total')
WATCH, FROZEN = {'a', 'y', 'tag', 'z', '7'}, frozenset(['x', 'long', 'z', 'b', 'y'])
RATES = {1: Decimal('1.5'), 2: Decimal('0.25')}
NARROW = Context(prec=5, rounding=decimal.ROUND_UP)
@functools.lru_cache(maxsize=None)
def compares(number, text):
    return RATES.get(number, 3) if number in (1, 2, 5) else len([c for c in text if c != ' '])
@functools.lru_cache(maxsize=None)
def shows(number, text):
    return f'{number}{text}'
@functools.cache
def monday(day):
    return day.toordinal() - day.weekday()
def words(t):
    return f'{t.tag} {t.note} {t.k}'.lower().split()
"""

# No cached function runs in pieces beside this.
CONTEXTS = """
from decimal import localcontext
def narrowly(a, b):
    with localcontext() as context:
        context.prec = 4
        context.rounding = decimal.ROUND_HALF_DOWN
        return -a * b + abs(a) / 7 + round(a / 100, 1)
"""

JOB = """
def job(txns):
    rng = random.Random({seed})
    rng.getrandbits({drawn})
    one, two, by = Counter({start}), Counter(), defaultdict(Counter)
    last, ordered, seen, sets = {{}}, OrderedDict(), set(), defaultdict(set)
    rows, pairs = defaultdict(Row), defaultdict(lambda: Pair(0, 0.0))
    w, centres, out = [0.5] * 3, [[0.0, 1.0], [5.0, 20.0]], []
    for t in txns:
{body}
    return (
        one, two, by, last, ordered, {seen}, {{k: sorted(v, key=repr) for k, v in sets.items()}},
        dict(rows), dict(pairs), w, centres, repr(out), rng.random(), repr(list(one)),
    )
"""

KEYS = ["t.tag", "t.small", "t.maybe", "'a'", "(t.flag, t.note)", "t.k", "t.at.isocalendar()"]
COUNTS = ["1", "t.k", "t.small", "t.x", "t.flag", "t.price", "t.maybe", "-0.0", "t.price * 0"]
COUNTERS = ["one", "one", "by[t.tag]", "(one if t.flag else two)", "(two if t.k > 3 else by[t.k])"]
ITEMS = [
    "[{key}, {key}]",
    "words(t)",
    "t.tag",
    "set(words(t))",
    "{{t.small, t.k, t.seq}}",
    "{{'u': t.tag, 'v': t.flag}}.items()",
    "zip(t.tag, range(3))",
    "WATCH & set(words(t))",
    "set(words(t)) & FROZEN",
    "FROZEN.intersection(words(t))",
    "set(words(t)) - WATCH",
    "{{n % 5 for n in range(t.k)}}",
]
DICTS = [
    "{{{key}: {count}}}",
    "{{'a': {count}, 'b': {count}}}",
    "{{{key}: {count}, {key}: {count}}}",
    "{{word: {count} for word in words(t)}}",
    "Counter(words(t))",
]
DRAWS = [
    "rng.random()",
    "rng.uniform(t.small, 9)",
    "rng.randrange(t.k + 1)",
    "rng.randint(-2, t.small + 3)",
    "rng.choice('abc')",
    "rng.getrandbits(t.k + 1)",
    "rng.expovariate(2)",
    "rng.gauss(0, 1) if t.seq % 40 == 0 else rng.random()",
]
VALUES = [
    "narrowly(t.price, t.small)",
    "NARROW.multiply(t.price, t.k), NARROW.divide(t.k, 7), NARROW.plus(t.price / 3)",
    "(t.price / 30).quantize(Decimal('0.01'), context=NARROW)",
    "(t.price / Decimal('0.5')).to_integral_value(decimal.ROUND_CEILING), t.price.to_integral()",
    "(t.price / (t.k + 1)).to_integral_value(), t.price.scaleb(3).to_integral_value()",
    "t.price.copy_negate(), t.price.copy_abs(), t.price.adjusted(), t.price.normalize()",
    "t.price.scaleb(t.small), divmod(t.price, 7), t.price.same_quantum(Decimal('0.1'))",
    "f'{t.price:.1f} {t.price:,.3f} {t.price:>9.0f} {t.price:+f} {t.price / 1000:.2f}'",
    "str(t.x), str(t.wild), str(t.big / 100), Decimal(str(t.x))",
    "int.from_bytes(hashlib.md5(t.blob).digest()[: t.k + 5], 'little') % 97",
    "int(hashlib.sha512(t.blob).hexdigest()[: 3 * t.k + 1], 16) >> t.k",
    "int.from_bytes(hashlib.blake2b(t.blob * t.seq, digest_size=8).digest()) / 2**64",
    "hashlib.blake2b(t.blob * 64, key=t.blob, salt=t.blob, person=b'p').hexdigest()",
    "t.tag.encode('ascii', 'ignore').decode(), t.blob.hex(), t.blob.decode(errors='ignore')",
    "[fnmatch.fnmatch(t.tag, p) for p in ('*', '?', 'L*g*7', '*g ?', '', '[ab]', '*g*g')]",
    "string.capwords(t.tag), re.sub('[a-z]|$', lambda m: m[0].upper() + '.', t.tag)",
    "next(csv.reader([t.tag], delimiter=' ')), list(csv.reader([f'\"{t.note},\",,{t.k}']))",
    "compares(t.small if t.flag else float(t.small), t.tag), monday(t.at.date())",
    "shows(t.small if t.flag else float(t.small), t.tag)",
    "ipaddress.ip_address(f'{(10, 172, 192, 8)[t.k % 4]}.{8 * t.k}.{t.k % 3}.{t.k}').is_private",
    "math.dist((t.x, t.k, t.small), centres[t.flag] + [1]), max(words(t), key=words(t).count)",
]
STATEMENTS = [
    "{counter}.update({items})",
    "{counter}.subtract({items})",
    "{counter}.update({dict})",
    "{counter}.subtract({dict})",
    "{counter}.update(a={count}, b={count})",
    "one += Counter({dict})",
    "by[t.flag] += Counter({items})",
    "last |= {dict}",
    "ordered.update({dict})",
    "last.update(a={count})",
    "seen |= set({items})",
    "seen.update({items})",
    "sets[t.flag] |= set({items})",
    "for item in {items}:\n    two[item] += 1",
    "if t.flag:\n    d = one\nelif t.k:\n    d = two\nelse:\n    continue\n"
    "d[t.k] += 1\nd[t.small] += 2",
    "try:\n    {counter}.update({dict})\nexcept TypeError:\n    last[0] = t.seq",
    "out.append({draw})",
    "if rng.random() < 0.3:\n    one[{key}] += 1",
    "out.append(({value}))",
    "out.append(({value}))",
    "last[{key}] = {value}",
    "with localcontext(prec=3):\n    last[t.tag] = last.get(t.tag, 0) + t.price",
    "with localcontext(NARROW):\n    out.append(t.price * t.k + t.small)",
    "w = [a + b / 8 for a, b in zip(w, (t.x, t.k, 1))]",
    "w = [a / 2 + b for a, b in zip(w, [t.x, t.k, t.small, 4][: 2 + (t.seq < 90) + t.flag])]",
    "out.append(sum(a * b for a, b in zip(words(t)[:0] + [t.k, 2], w)))",
    "for i in range(len(w)):\n    w[i] += t.x * i",
    "if t.seq == 70:\n    w.append(1.0)",
    "i = min(range(len(centres)), key=lambda i: math.dist(centres[i], (t.k, t.x)))\n"
    "centres[i][0] += 0.25",
    "name = t.tag if t.tag in ('a', 'b') else 'c'\n"
    "setattr(rows[t.flag], name, getattr(rows[t.flag], name) + t.k)",
    "pairs[t.tag] = pairs[t.tag]._replace(n=pairs[t.tag].n + 1)",
]
PARTS = dict(key=KEYS, count=COUNTS, counter=COUNTERS, items=ITEMS, dict=DICTS, draw=DRAWS)


class Drawn(dict):
    """Fills each field of a template anew."""

    def __init__(self, r):
        self.r = r

    def __missing__(self, field):
        if field == "value":
            return self.r.choice(VALUES)
        return self.r.choice(PARTS[field]).format_map(self)


def job_of(body, seed=1, drawn=32, start="", seen="len(seen)"):
    prelude = PRELUDE + (CONTEXTS if "narrowly" in body or "localcontext" in body else "")
    body = textwrap.indent(body, " " * 8)
    return prelude + JOB.format(seed=seed, drawn=drawn, start=start, seen=seen, body=body)


def write(seed):
    r = random.Random(seed)
    body = "\n".join(
        r.choice(STATEMENTS).format_map(Drawn(r)) for _ in range(r.choice([1, 1, 2, 3]))
    )
    if r.random() < 0.3:
        body = "if t.seq % 3 == 0:\n    continue\n" + body
    # CPython 3.11 hashes None by its address.
    shows_order = r.random() < 0.3 and "t.maybe" not in body and "t.note)" not in body
    return job_of(
        body,
        seed=seed,
        drawn=32 * r.choice([0, 1, 500, 624]),
        start=r.choice(["", "", "a=2", "a=0, b=-1"]),
        seen="list(seen)" if shows_order else "len(seen)",
    )


def check(source, seed):
    run = harness.check(source, tables.awkward(150, seed // 1000 % 50), seed=seed, cuts=[3, 40])
    return "parallel" if run.modes == {"parallel"} else "other"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
