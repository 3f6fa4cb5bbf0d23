"""Whole jobs that must run as native code, and still give CPython's answer."""

import pytest
import tables
from harness import check, split

MORE_JOBS = (tables.ROOT / "bench" / "workload" / "more_jobs.py").read_text()
JOB_NAMES = [line[4:].split("(")[0] for line in MORE_JOBS.splitlines() if "(txns" in line[:40]]

PREAMBLE = """
import bisect, heapq, itertools, json, math, operator, re, statistics
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from dataclasses import dataclass, field
from datetime import date, datetime, time, timedelta, timezone
from decimal import ROUND_HALF_UP, Decimal
from enum import Enum, IntEnum
from zoneinfo import ZoneInfo

class Size(Enum):
    SMALL = "small"
    LARGE = "large"

class Level(IntEnum):
    LOW = 1
    HIGH = 2

@dataclass(frozen=True, order=True)
class Place:
    tag: str
    small: int

@dataclass
class Trail:
    seen: list = field(default_factory=list)
    total: Decimal = field(default_factory=Decimal)

Pair = namedtuple("Pair", "tag x")
CUTOFF = datetime(2026, 1, 15, tzinfo=timezone.utc)
RATES = {"a": Decimal("1.25"), "b": Decimal("0.5")}
BANDS = [(0, "low"), (30, "middle"), (math.inf, "high")]
RULES = [("small", operator.gt, 3), ("x", operator.lt, 0.0)]
CHECKS = {"big": lambda t: t.x > 50, "odd": lambda t: t.seq % 2}
"""

# Each is counted by value.
KEYS = [
    "Size.LARGE if t.x > 20 else Size.SMALL",
    "(Size.LARGE if t.flag else Size.SMALL).value",
    "(Level.HIGH if t.flag else Level.LOW) > Level.LOW",
    "Place(t.tag, t.small)",
    "Place(t.tag, t.small) < Place('b', 2)",
    "Pair(t.tag, t.x > 0)",
    "{1: 'one', Level.HIGH: 'two', Decimal('3.0'): 'three'}.get(t.small)",
    "{1: 'one', 2.5: 'half'}.get(Level.LOW if t.flag else t.price // 2)",
    "tuple(itertools.islice(t.tag, t.k % 3, 4))",
    "frozenset([t.small, t.maybe])",
    "tuple(sorted((t.small, t.k)))",
    "t.at >= CUTOFF, (t.at - CUTOFF).days // 7",
    "t.at.date() - timedelta(days=t.at.weekday())",
    "t.at.replace(day=1, hour=0, minute=0, second=0, microsecond=0)",
    "t.at.astimezone(ZoneInfo('America/New_York')).hour",
    "time(9) <= t.at.time() < time(17)",
    "date(t.at.year, t.at.month, 1)",
    "f'{t.at.year}-Q{(t.at.month - 1) // 3 + 1}'",
    "t.at.isoformat()[:7]",
    "(t.price * RATES.get(t.tag, 1)).quantize(Decimal('1'), rounding=ROUND_HALF_UP)",
    "t.price > 10 and t.price % 1 == 0",
    "int(t.price // 10), round(t.price), abs(t.price) > 3.5, t.price in RATES.values()",
    "next(name for limit, name in BANDS if t.x < limit)",
    "all(test(getattr(t, name), limit) for name, test, limit in RULES)",
    "tuple(name for name, test in CHECKS.items() if test(t))",
    "(t.note or 'none').split()[0].title()",
    "t.blob[:1], len(t.blob), t.blob.hex()",
    "str(abs(t.big))[0], '{:>3}'.format(t.tag)",
    "bool(re.fullmatch(r'[a-c]', t.tag)), re.sub(r'\\d', '#', t.tag)",
    "json.loads('{\"n\": %d}' % t.small)['n']",
    "int(math.log10(abs(t.x) + 1)), round(t.x, -1), t.x // 25 * 25",
    "max({'x': t.x, 'k': t.k}.items(), key=lambda item: item[1])[0]",
    "t.seq * 2654435761 % 2**32 >> 29",
    "len(list(itertools.combinations(range(t.small), 2)))",
    "sum(a < b for a, b in itertools.pairwise([t.small, t.k, t.x]))",
    "sum(c.isdigit() for c in t.tag), t.tag[::-1]",
]

# Each keeps state for every leading key, and reads it back.
LOOPS = [
    """
    trails = defaultdict(Trail)
    for t in txns:
        trail = trails[t.k]
        trail.total += t.price
        trail.seen.append(t.tag)
        if trail.total > 100 and trail.seen[-2:] == ["a", "b"]:
            out[t.k] += 1
    """,
    """
    votes = defaultdict(Counter)
    for t in txns:
        mine = votes[t.k]
        if mine and max(mine, key=lambda tag: mine[tag]) != t.tag:
            out[mine.most_common(1)[0][0]] += 1
        mine[t.tag] += 1
    """,
    """
    windows = defaultdict(deque)
    for t in txns:
        window = windows[t.k]
        window.append(t)
        while t.at - window[0].at > timedelta(days=2):
            window.popleft()
        out[len({w.tag for w in window}), statistics.mean(w.x for w in window) > 20] += 1
    """,
    """
    last = {}
    for t in txns:
        seen = last.setdefault(t.k, {})
        for tag in [tag for tag, seq in seen.items() if seq < t.seq - 40]:
            del seen[tag]
        out[t.tag in seen] += 1
        seen[t.tag] = t.seq
    """,
    """
    state = {}
    for t in txns:
        match state.get(t.k, Size.SMALL), t.flag:
            case Size.SMALL, True:
                state[t.k] = Size.LARGE
            case Size.LARGE, False:
                state[t.k] = Size.SMALL
                out[t.tag] += 1
    """,
    """
    for t in txns:
        try:
            out[int(t.tag[-1])] += 1
        except (ValueError, IndexError) as error:
            out[isinstance(error, LookupError)] += 1
    """,
]


def check_native(source, table, **options):
    run = check(source, table, cuts=(9, 200), **options)
    assert run.engines == {"native"}, run.reasons


@pytest.mark.parametrize("name", JOB_NAMES)
def test_jobs_outside_the_mix(name):
    check_native(MORE_JOBS, tables.transactions(), function=name)


@pytest.mark.parametrize("key", KEYS)
def test_counting_by(key):
    body = f"for t in txns:\n        out[{key}] += 1"
    source = f"{PREAMBLE}\ndef job(txns):\n    out = Counter()\n    {body}\n    return out\n"
    check_native(source, tables.awkward())


@pytest.mark.parametrize("setting", ["prec = 3", "rounding = 'ROUND_FLOOR'", "prec = 50"])
def test_decimals_follow_the_jobs_context(setting):
    source = f"""
        import decimal
        def job(txns):
            decimal.getcontext().{setting}
            return [(t.price * 7 - t.price * 7, t.price / 8, round(t.price, -1)) for t in txns]
    """
    check_native(source, tables.awkward())


@pytest.mark.parametrize("loop", LOOPS, ids=range(len(LOOPS)))
def test_state_by_key(loop):
    source = f"{PREAMBLE}\ndef job(txns):\n    out = Counter(){loop}return out\n"
    check_native(source, tables.awkward())


@pytest.mark.parametrize(
    "records, key, is_key",
    [
        ("txns", "t.k", True),
        ("txns", "t.k // 2", False),
        ("(t for t in txns if t.flag)", "t.k", False),
    ],
)
def test_the_filter_sees_when_the_label_of_a_group_is_the_leading_key(records, key, is_key):
    source = f"""
        import collections, itertools
        def job(txns):
            found = collections.Counter()
            for _, group in itertools.groupby({records}, key=lambda t: {key}):
                last = {{}}
                for t in group:
                    if t.x > 90:
                        found[last.get(t.tag)] += 1
                        last[t.tag] = t.small
            return found
        """
    probe = "codegen.label_is_key"
    before = split("def job(txns): pass").probes.get(probe, 0)
    run = check(source, tables.awkward(3000), cuts=[900])
    assert run.engines == {"native"} and (run.probes.get(probe, 0) > before) == is_key
