"""Odd values of the library and of the job's classes are the same in pieces, or stay out."""

import pytest
from harness import check

JOB = """
import collections, datetime as dt, decimal, fractions, ipaddress, operator, re, statistics
import string, struct, uuid, zoneinfo

Pair = collections.namedtuple("Pair", "a b")

class Doubled:
    @property
    def x(self): return 2 * self.__dict__["x"]
    @x.setter
    def x(self, x): self.__dict__["x"] = x + 1

class Slotted:
    __slots__ = "x", "__dict__"

def given(value, **attributes):
    vars(value).update(attributes)
    return value

def slotted():
    (made := Slotted()).x = 1
    return given(made, x=2)

def job(txns):
    values = [{made}] * 2
    return [({used}) for t in txns for v in [values[t.txn_id % 2]]][-3:]
"""


@pytest.mark.parametrize(
    "made, used",
    [
        ("tuple.__new__(Pair, (1, 2, 3))", "len(v)"),
        ("tuple.__new__(Pair, (1,))", "len(v)"),
        ("given(Doubled(), x=1)", "v.x"),
        ("slotted()", "v.x"),
        ("given(ipaddress.ip_network('10.0.0.0/8'), zone=1)", "getattr(v, 'zone', 0)"),
        ("given(ipaddress.ip_interface('10.0.0.1/8'), zone=1)", "getattr(v, 'zone', 0)"),
        ("ipaddress.ip_address('fe80::1%eth0')", "str(v)"),
        ("ipaddress.ip_network('fe80::%eth0/64')", "str(v)"),
        ("ipaddress.ip_interface('fe80::1%eth0/64')", "str(v), v"),
        ("given(string.Template('$a'), delimiter='%')", "v.safe_substitute(a=t.txn_id)"),
        ("given(collections.Counter('ab'), unit=1)", "getattr(v, 'unit', 0)"),
        ("uuid.UUID(int=5, is_safe=uuid.SafeUUID.safe)", "v.is_safe.name"),
        ("dt.time(2, 30, fold=1, tzinfo=dt.timezone(dt.timedelta(0), 'Z'))", "repr(v)"),
        ("dt.datetime(2026, 10, 25, 2, 30, fold=1)", "repr(v), v + dt.timedelta(t.txn_id % 2)"),
        ("dt.timezone(dt.timedelta(microseconds=1))", "repr(v)"),
        ("dt.timedelta.max", "v - dt.timedelta(t.txn_id % 2)"),
        ("decimal.Decimal('-sNaN12')", "str(v)"),
        ("decimal.Decimal('0E+3')", "str(v), v"),
        ("complex(-0.0, float('inf'))", "repr(v)"),
        ("fractions.Fraction(10**30, 7)", "v + t.txn_id"),
        ("range(5, 5, -3)", "repr(v), v.step"),
        ("re.compile(b'a', re.I | re.L)", "v.flags, v.pattern"),
        ("statistics.NormalDist(1, 0)", "v.stdev"),
        ("struct.Struct(b'>h')", "v.pack(t.txn_id % 9)"),
        ("re.RegexFlag(2**20 + 2)", "repr(v)"),
        ("collections.deque([1], 0)", "v.maxlen, len(v)"),
        ("'a\\0\\ud800'", "len(v)"),
    ],
)
def test_a_piece_sees_what_the_driver_has(made, used):
    assert not check(JOB.format(made=made, used=used), cuts=[40]).exception


@pytest.mark.parametrize(
    "made",
    [
        "string.Template('$a')",
        "ipaddress.ip_network('10.0.0.0/8')",
        "ipaddress.ip_interface(t.txn_id)",
        "string.Template('$a') if t.txn_id % 2 else Plain()",
    ],
)
def test_a_value_of_the_library_keeps_an_attribute_that_a_loop_sets(made):
    source = f"""
        import ipaddress, string

        class Plain: pass

        def tagged(value):
            value.tag = 1
            return value

        def job(txns):
            return [getattr(each, "tag", 0) for each in [tagged({made}) for t in txns]]
    """
    assert not check(source, cuts=[40]).exception
