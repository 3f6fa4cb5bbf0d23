"""The library's answers that differ between patch releases, or with a vendor's security fixes.

A version number does not tell which fixes a Python has. So both sides answer the same questions.
"""

import base64
import collections
import csv
import enum
import functools
import io
import ipaddress
import itertools
import re
import sys
import textwrap
import urllib.parse
import uuid
import zoneinfo
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

from .packer import Packer
from .values import SUPPORT, import_expression

# The cluster refuses only the addresses that are in dispute, when the job asks about one.
_OF_ADDRESSES = (
    "{}.ip_address('192.0.0.100').is_private",
    "[{}.ip_address(a).is_private for a in ('2002::', '3fff::', '2001:1::1', '64:ff9b:1::')]",
    "{}.ip_network('0.0.0.0/0').is_private",
)
# A module, the words of a job that may reach the difference, and an expression that shows it.
_QUESTIONS = [
    ("email.utils", "parseaddr", "{}.parseaddr('a@b.org)<c@d.org>')"),
    ("email.utils", "getaddresses", "{}.getaddresses(['a@b.org)<c@d.org>'])"),
    (
        "html.parser",
        "HTMLParser",
        "getattr({}.HTMLParser, 'RCDATA_CONTENT_ELEMENTS', ())",
    ),
    ("html.parser", "HTMLParser", "{}.HTMLParser.CDATA_CONTENT_ELEMENTS"),
    ("urllib.parse", "urlparse urlsplit urljoin", "{}.urlsplit(' http://a/b').scheme"),
    (
        "urllib.parse",
        "urlunparse urlunsplit geturl urljoin urldefrag",
        "{}.urlunsplit(('', '', '//a', '', ''))",
    ),
    (
        "http.cookies",
        "SimpleCookie BaseCookie",
        "hasattr({}, '_has_control_character')",
    ),
]


class _Pair(enum.Enum):
    FIRST = 1
    SECOND = 2


def _works(function: Callable[..., object], *arguments: str | bytes) -> bool:
    try:
        function(*arguments)
    except ValueError:
        return False
    return True


def _reads_padding_otherwise() -> bool:
    validated = functools.partial(base64.b64decode, validate=True)
    return not _works(validated, "AAAA=") or base64.b64decode("AA==AA==") != b"\0"


def _quotes_any_line_break() -> bool:
    csv.writer(written := io.StringIO(), lineterminator="\n").writerow(["a\rb"])
    return '"' in written.getvalue()


def _replace_raises_type_error() -> bool:
    Empty = collections.namedtuple("Empty", [])
    try:
        return _works(functools.partial(Empty()._replace, missing=1))
    except TypeError:
        return True


_OF_IPV6 = "ip_address ip_network ip_interface IPv6Address IPv6Network IPv6Interface"
# The changes that the cluster can follow (src/driver/guard/client_python.cpp): the words of which a
# job that may reach one has any, and whether this Python has it.
_LATER_CHANGES: dict[str, tuple[str, Callable[[], bool]]] = {
    "textwrap": ("wrap fill shorten", lambda: textwrap.wrap("a bbb", 2)[0] == "a"),
    "tee": (
        "tee",
        lambda: all(itertools.tee(it)[0] is not it for it in itertools.tee("a")),
    ),
    "_replace": ("_replace", _replace_raises_type_error),
    "%H": ("strptime", lambda: _works(datetime.strptime, "T 5", "T%H")),
    "%I": ("strptime", lambda: _works(datetime.strptime, "T 5", "T%I")),
    "uuid": (
        "UUID uuid",
        lambda: uuid.UUID("00000000-0001-7000-8000-000000000000").time == 1,
    ),
    "fractions": (
        "fromisoformat",
        lambda: not _works(datetime.fromisoformat, "2026-01-01T10.5"),
    ),
    "base64": ("b64decode urlsafe_b64decode", _reads_padding_otherwise),
    "csv": ("writer DictWriter", _quotes_any_line_break),
    "query": ("parse_qs parse_qsl", lambda: _works(urllib.parse.parse_qs, b"a=%FF")),
    "idna": ("idna", lambda: "\u023a".encode("idna") != b"xn--cgj"),
    "flags": ("Flag IntFlag", lambda: vars(enum.Flag)["_boundary_"] is enum.STRICT),
    "enum dir": ("dir", lambda: "SECOND" not in dir(_Pair.FIRST)),
    "mapped text": (
        _OF_IPV6,
        lambda: "." in str(ipaddress.ip_address("::ffff:7f00:1")),
    ),
    "mapped kinds": (
        _OF_IPV6,
        lambda: ipaddress.ip_address("::ffff:7f00:1").is_loopback,
    ),
    "network hash": (
        "ip_network ip_interface IPv4Network IPv6Network IPv4Interface IPv6Interface",
        lambda: hash(ipaddress.ip_network("0.0.0.0/0")) != 0,
    ),
}
_USERS = {name for users, _ in _LATER_CHANGES.values() for name in users.split()}
_USERS.update(name for _, users, _ in _QUESTIONS for name in users.split())
# Each starts with a literal, which `re` finds far faster than it tries alternatives.
_LONG_NUMBERS = r"\[[0-9,.e+-]{500,}\]", ":[0-9a-f]{2000,}", "0x[0-9a-f]{2000,}"
_POSSESSIVE_GROUP = re.compile(r"\)([*+?]|\{[\d,]*\})\+")


def compare(packer: Packer, words: frozenset[str], others: str) -> None:
    """`others` is the job's text apart from the packer's: its parameters, and a Source."""
    parts = [others, *(unit["text"] for unit in packer.units.to_json())]
    for numbers in _LONG_NUMBERS:
        parts = [re.sub(numbers, "", part) for part in parts]
    others, *units = parts
    text = "\n".join([others, *units])
    if _POSSESSIVE_GROUP.search(text) and re.search(r"\bre\b", text):
        differs = _differs("re", "{}.findall('(?:ab?c)*+', 'aca')")
        call = f"refuse_release_if({differs}, 'a possessive count on a group')"
        packer.units.add_statement(packer.home, f"{SUPPORT}.{call}")
    if "available_timezones" in text:
        zones = {name: _own_zone_file(name) for name in zoneinfo.available_timezones()}
        packer.units.add_statement(packer.home, f"{SUPPORT}.set_zone_names({zones!a})")
    if "ipaddress" in sys.modules and words & {"is_private", "is_global"}:
        differences = ", ".join(_differs("ipaddress", each) for each in _OF_ADDRESSES)
        packer.units.add_statement(packer.home, f"{SUPPORT}.dispute_addresses({differences})")
    reached = words | {place.name for place in packer.standard}
    reached |= {"idna"} if "idna" in text.lower() else set()  # A codec is named in a string.

    # A method in a value that is sent shows only in the text.
    members = "".join(set(re.findall(r"\.\w+", text)))
    reached |= {name for name in _USERS if f".{name}" in members}
    reached |= {name for name in _USERS if name in others and re.search(rf"\b{name}\b", others)}
    if reached.isdisjoint(_USERS):
        return
    for change, (users, has_it) in _LATER_CHANGES.items():
        if not packer.has_environment and not reached.isdisjoint(users.split()) and has_it():
            packer.units.add_setting(packer.home, f"{SUPPORT}.follow_change({change!r})")
    for module, users, question in _QUESTIONS:
        # A Source's imports have not run here, but they are in its text.
        is_imported = module.partition(".")[0] in text or (packer.sent and module in sys.modules)
        if is_imported and (names := sorted(reached.intersection(users.split()))):
            call = f"refuse_release_if({_differs(module, question)}, '{module}.{names[0]}')"
            packer.units.add_statement(packer.home, f"{SUPPORT}.{call}")


def _own_zone_file(name: str) -> bytes | None:
    """Some builds of Python list a zone that only they have."""
    files = (Path(folder, name) for folder in zoneinfo.TZPATH if name.endswith("/localtime"))
    return next((file.read_bytes() for file in files if file.exists()), None)


@functools.cache
def _differs(module: str, question: str) -> str:
    """An expression for the cluster."""
    expression = question.format(import_expression(module))
    return f"{expression} != {eval(expression)!r}"
