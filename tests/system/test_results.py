"""What a job returns comes back with its types, whether it is sent whole or in parts."""

import collections
import datetime
import decimal
import enum
import string
import time
import urllib.parse
import zoneinfo

import chunkwise
import pytest


class Risk(enum.Flag):
    BIG = 1
    NIGHT = 2


class Over(Exception):
    def __init__(self, account, by):
        super().__init__(f"{account} over by {by}")


class Tally(collections.Counter):
    def __init__(self, name):
        super().__init__()
        self.name = name


class Groups(collections.defaultdict):
    def __init__(self):
        super().__init__(list)
        self.name = "groups"


class Money(decimal.Decimal):
    pass


class Outer:
    class Inner(enum.Enum):
        ONE = 1


def unusual_values():
    tally, groups, money = Tally("tally"), Groups(), Money("1.50")
    tally["a"] += 2
    groups["a"].append(1)
    money.name = "money"
    entries = {2: "b", 1: "a"}
    ordered = collections.OrderedDict(entries)
    zone = zoneinfo.ZoneInfo("America/New_York")
    return [
        *(view() for d in (entries, ordered) for view in (d.keys, d.values, d.items)),
        datetime.date(2021, 1, 3).isocalendar(),
        datetime.datetime(2024, 11, 3, 1, 30, fold=1, tzinfo=zone),
        datetime.time(1, 30, fold=1),
        Risk.BIG | Risk.NIGHT,
        time.gmtime(86400),
        urllib.parse.urlparse("http://x/y"),
        Over(7, 1),
        Outer.Inner.ONE,
        tally,
        groups,
        money,
    ]


def described(values):
    return [(type(v), repr(v), getattr(v, "name", None)) for v in values]


def whole(records):
    return unusual_values()


def beside_held_entries(records):
    by_id = {}
    for r in records:
        by_id[r.id] = r.id
    by_id[0] = unusual_values()
    return by_id


def inside_a_tuple(records):
    by_id = {}
    for r in records:
        by_id[r.id] = r.id
    return by_id, by_id.keys()


def template(records):
    return string.Template("a")


def test_unusual_values_keep_their_types(start_cluster):
    db = start_cluster(1, hold_above=10).connect()
    numbers = db.create_table("numbers", {"id": "int"}, "id")
    numbers.write([{"id": i} for i in range(3000)])
    expected = described(unusual_values())
    assert described(numbers.run(whole)) == expected
    assert described(numbers.run(beside_held_entries)[0]) == expected
    assert described(numbers.run(inside_a_tuple)) == described(inside_a_tuple(numbers.scan()))
    with pytest.raises(chunkwise.Refused, match=r"string\.Template"):
        numbers.run(template)
