"""Time zones in native code: around their transitions, and wherever a local time can go."""

import datetime
import functools
import random
import zoneinfo
from zoneinfo import _zoneinfo

import pytest
import tables
from harness import check, split

UTC = datetime.timezone.utc
# With a half-hour change, a negative one, a skipped day, and changes at midnight.
ZONES = ["America/New_York", "Australia/Lord_Howe", "Europe/Dublin", "Pacific/Apia", "Asia/Beirut"]

PREAMBLE = """
from collections import Counter, defaultdict
from datetime import date, datetime, time, timedelta, timezone
from zoneinfo import ZoneInfo
INDIA = timezone(timedelta(hours=5, minutes=30), "IST")
"""

# Each makes a datetime in some zone from another, `{}`.
STEPS = [
    "{}.astimezone(zone)",
    "{}.astimezone(zone)",
    "{}.astimezone(INDIA)",
    "{}.astimezone(timezone.utc)",
    "{}.astimezone(zone if t.n % 2 else ZoneInfo('Europe/Paris'))",
    "{}.astimezone(timezone(timedelta(minutes=t.n * 15)))",
    "{}.replace(tzinfo=zone)",
    "{}.replace(tzinfo=zone, fold=t.n % 2)",
    "{}.replace(hour=t.n % 4, minute=30)",
    "{}.replace(day=1)",
    "({} + timedelta(minutes=t.n * 20))",
    "({} - timedelta(days=1))",
    "datetime.fromtimestamp({}.timestamp(), zone)",
]
USES = [
    "a",
    "a.hour, a.fold, a.date(), a.weekday()",
    "a.utcoffset(), a.timestamp(), a.tzname()",
    "a.isoformat(), str(a)",
    "a.strftime('%Y-%m-%d %H'), a.strftime('%H:%M %z')",
    "a - b, a - t.at, start - a",
    "a < b, a == b, a == t.at, t.at >= start, start <= a",
    "a.time(), time(1, 30) <= a.time() < time(2, 30)",
    "a.replace(tzinfo=None)",
    "max(a, b), a if t.n > 0 else None",
    "f'{a.year}-{a.month:02}-{a.day} {a.hour}h', a.isocalendar().week",
]
LOOPS = [
    "out[{a}.replace(minute=0, second=0, microsecond=0)] += 1",
    "out[{a}.weekday(), {a}.hour] += 1",
    "out[{a}.time()] += t.n",
    "a = {a}\n        out[last is not None and (a.date() != last.date(), a - last)] += 1\n"
    "        last = a",
]


def transitions(name):
    """In seconds since 1970, as far as the zone's file lists them."""
    return [at for at in _zoneinfo.ZoneInfo(name)._trans_utc if at > -(10**9)]


@functools.cache
def near_transitions(name):
    r = random.Random(name)
    centres = r.sample(transitions(name), 20) + [r.randrange(2**31, 2**33) for _ in range(5)]
    offsets = [-86400, -7200, -3601, -3600, -1800, -1, 0, 1, 1799, 1800, 3599, 3600, 7200, 18000]
    start = datetime.datetime.fromtimestamp(0, UTC)
    rows = [
        {
            "at": start + datetime.timedelta(0, centre + offset, r.choice([0, 999999])),
            "n": r.randrange(-4, 5),
        }
        for centre in centres
        for offset in offsets
    ]
    return tables.Table({"at": "timestamp", "n": "int"}, ["at"], rows)


def random_moment(r):
    moment = "t.at"
    for _ in range(r.randrange(1, 4)):
        moment = r.choice(STEPS).format(moment)
    return moment


def check_loop(name, body):
    source = f"""{PREAMBLE}
def job(txns):
    zone = ZoneInfo({name!r})
    start = datetime(2005, 10, 30, 1, 30, tzinfo=zone)
    rows, out, last = [], Counter(), None
    for t in txns:
        {body}
    return repr(rows), repr(out)
"""
    return check(source, near_transitions(name), cuts=(30, 400))


@pytest.mark.parametrize("seed", range(33))
def test_random_uses(seed):
    r = random.Random(seed)
    moments = f"a, b = {random_moment(r)}, {random_moment(r)}"
    check_loop(r.choice(ZONES), f"{moments}\n        rows.append(({USES[seed % len(USES)]},))")


@pytest.mark.parametrize("seed", range(12))
def test_random_state(seed):
    r = random.Random(seed)
    check_loop(r.choice(ZONES), LOOPS[seed % len(LOOPS)].format(a=random_moment(r)))


@pytest.mark.parametrize("name", ZONES)
def test_a_zone_made_before_the_loop_is_native(name):
    run = check_loop(name, "out[t.at.astimezone(zone).hour] += 1")
    assert run.engines == {"native"}, run.reasons


def test_a_zone_that_the_driver_has_never_loaded_leaves_the_loop_parallel():
    source = """
        from zoneinfo import ZoneInfo
        def job(txns):
            zone = ZoneInfo("Antarctica/Troll")
            return sum(t.at.astimezone(zone).hour for t in txns)
    """
    run = split(source, near_transitions(ZONES[0]))
    assert (run.modes, run.engines) == ({"parallel"}, {"native"}), run.reasons


def test_no_zone_returns_to_an_offset_within_a_slot():
    """Native code asks about the ends of slots of 38 hours, and a wall clock is within a day."""
    for name in zoneinfo.available_timezones():
        since_1970 = [at for at in transitions(name) if at > -86400]
        gaps = [later - at for at, later in zip(since_1970, since_1970[1:])]
        assert min(gaps, default=10**9) > 2**37 / 10**6 + 86400, name
