"""Library objects as constants and keys, and lookups in constant containers, in native code."""

import random

import pytest
import tables
from harness import check

PREAMBLE = """
import base64, ipaddress, string, struct, textwrap, uuid
from collections import Counter
from datetime import date, time, timedelta, timezone
from decimal import Decimal
from fractions import Fraction
from urllib.parse import urlencode
from zoneinfo import ZoneInfo
NETWORKS = [ipaddress.ip_network(text) for text in ("10.0.0.0/14", "10.2.7.0/24", "::/0")]
BLOCKED = {ipaddress.ip_address("10.1.4.1"), ipaddress.ip_address("10.0.3.1"), 7}
LABEL, WORD = string.Template("$tag-$k"), struct.Struct(">h")
PARIS = ZoneInfo("Europe/Paris")
def address(t):
    return ipaddress.ip_address(f"10.{t.k}.{t.small + 3}.1")
"""

KEYS = [
    "address(t)",
    "tuple(str(net) for net in NETWORKS if address(t) in net)",
    "ipaddress.ip_network((int(address(t)), 15), strict=False)",
    "Fraction(t.small, 2) if t.flag else t.small / 2",
    "Fraction(t.small, 4) if t.flag else Decimal(t.small) / 4",
    "t.at.astimezone(PARIS).replace(hour=0, minute=0, second=0, microsecond=0)",
    "t.at.replace(minute=0, second=0, microsecond=0).astimezone(PARIS if t.flag else timezone.utc)",
    "time(t.k, fold=t.seq % 2)",
    "uuid.UUID(int=t.k)",
    "uuid.uuid5(uuid.NAMESPACE_DNS, t.tag).hex, uuid.UUID(int=t.k * 2**70).int > 0",
    "address(t) in BLOCKED",
    "LABEL.substitute(tag=t.tag, k=t.k), WORD.unpack(struct.pack('>h', t.small))",
    "t.tag.translate(str.maketrans('a', 'b', string.digits))",
    "base64.b32encode(t.blob), textwrap.fill(t.tag, 3), urlencode({'k': t.k})",
]


def check_parallel(source):
    run = check(PREAMBLE + source, tables.awkward(), cuts=(9, 200))
    assert run.engines == {"native"} and not run.reasons, run.reasons


@pytest.mark.parametrize("key", KEYS)
def test_adding_up_by(key):
    check_parallel(
        f"""
def job(txns):
    out = Counter()
    for t in txns:
        out[{key}] += t.x
    return repr(out)
"""
    )


@pytest.mark.parametrize(
    "kept, sought",
    [
        ("t.at", "t.at.astimezone(PARIS)"),
        ("t.at.astimezone(PARIS)", "t.at"),
        ("t.k", "Fraction(t.seq, 2)"),
    ],
)
def test_a_held_dict_is_searched_by_an_equal_key_of_another_type(kept, sought):
    source = f"""
def job(txns):
    seen = {{{kept}: t.seq for t in txns if t.flag}}
    return [seen.get({sought}) for t in txns]
"""
    check(PREAMBLE + source, tables.awkward(), thresholds=(0,))


def test_a_network_with_an_attribute_of_the_jobs_keeps_it():
    source = """
def job(txns):
    network = ipaddress.ip_network("10.0.0.0/14")
    network.label = "ours"
    return [network for t in txns if address(t) in network][0].label
"""
    check(PREAMBLE + source, tables.awkward())


@pytest.mark.parametrize("seed", range(24))
def test_lookups_in_a_constant_container(seed):
    r = random.Random(seed)
    others = r.choice(["", "", "None, 'a', (1,)", "2.0, True", "Decimal(3), 2**60"])
    size = r.choice([0, 1, 5, 300, 6000])
    key = r.choice(["t.small", "t.maybe", "t.big", "t.seq * 3", "t.at.date()"])
    member = "date(2026, 1, 1) + timedelta(n)" if "date" in key else "n"
    use = r.choice(
        ["{} in keys", "{} in table", "table.get({}, -1)", "counts[{}]", "{} in members"]
    )
    check_parallel(
        f"""
def job(txns):
    keys = [{member} for n in range(-4, {size} * 2 - 4, 2)] * 2 + [{others}]
    members, counts = set(keys), Counter(keys)
    table = {{key: (i % 7 or "none") for i, key in enumerate(keys)}}
    out = Counter()
    for t in txns:
        out[{use.format(key)}] += t.seq
    return out
"""
    )
