"""Calls library functions and methods with many arguments, and says what this Python did.

Run as a program, it reads names from standard input, and writes their outcomes as a pickle.
"""

import array
import collections.abc
import datetime
import decimal
import difflib
import fractions
import graphlib
import hashlib
import importlib
import io
import ipaddress
import itertools
import os
import pathlib
import pickle
import random
import re
import statistics
import string
import sys
import types
import urllib.parse
import uuid
import warnings
import zlib
import zoneinfo

# Calls for each number of arguments. Raise it to search harder, as when a release is added.
CALLS = int(os.environ.get("CHUNKWISE_PROBES", 120))
VALUES = r"""
None; True; 0; 1; 2; -3; 7; 24; 2024; 0.0; -0.0; 0.1; 2.5; -1.5; 1e300; 1e-320; float("nan")
float("inf"); ""; "a"; "ab c"; " 12 "; "1_0"; "-1.50"; "1 / 3"; "É ß"; "a,b\n  c\n \n"; "%s"; "{}"
".2f"; ">8,"; "%Y-%m-%d"; "%d %b %y %j %U %G %V %z %Z %f %c"; "%F %T"; "%e"; "2024-02-29"
"20240229"; "2024-02-30"; "2024-02-29T24:00"; "2024-02-29 01:02:03.5+01:00"; "10:30"; r"(\w)(b)?"
"[a"; r"\1"; "10.0.0.1"; "10.0.0.0/30"; "::ffff:1.2.3.4"; "http://u@h:1/p;q?a=1&b=%C3#f"
'{"a": [1.5, null]}'; "[1,]"; "utf-8"; "NFKD"; "md5"; "big"; "<d"; "i"; "UTC"; b""; b"ab"
b"YWJjZA=="; b"\xff" * 8; []; [1.5]; [3, 1, 2]; [0.1] * 10; [0.3, 1e16, -1e16, 0.7]; [0.0, 2.0]
[1.0, float("nan")]; ["b", "a"]; [(1, 2), (3, 4)]; (); (1, 2); (2024, 2, 29, 1, 2, 3); {}
{"a": 1, "b": 2}; {1, 2}; range(4); len; max; int; str; decimal.Decimal("2.50"); decimal.Decimal(0)
decimal.Decimal("NaN"); fractions.Fraction(1, 3); datetime.date(2024, 2, 29)
datetime.date(999, 1, 1); datetime.datetime(2024, 2, 29, 1, 2, 3)
datetime.datetime(2024, 3, 31, 1, tzinfo=datetime.UTC); datetime.timedelta(1.5); datetime.time(1, 2)
datetime.UTC; collections.Counter("aab"); io.StringIO("[1]"); uuid.NAMESPACE_DNS
"""
# An object of each class whose methods a job can reach.
OBJECTS = r"""
7; 2.5; "ab c"; "{} É\n"; b"ab"; bytearray(b"ab"); [3, 1, 2]; (1, 2); {"a": 1}; {1, 2}
frozenset({1}); range(4); slice(1, 3); 1 + 2j; array.array("d", [1]); collections.Counter("aab")
collections.deque([1, 2]); collections.defaultdict(int); collections.OrderedDict(a=1)
collections.ChainMap({1: 2}, {3: 4}); collections.UserDict(a=1); collections.UserList([1])
collections.namedtuple("P", "x y")(1, 2); datetime.date(2024, 2, 29)
datetime.datetime(2024, 3, 31, 1, 2, 3, 4, datetime.UTC); datetime.time(1, 2)
datetime.timedelta(1.5); datetime.UTC; zoneinfo.ZoneInfo("Europe/London"); decimal.Decimal("2.50")
decimal.Context(prec=5); fractions.Fraction(7, 3); difflib.SequenceMatcher(None, "abcd", "acbd")
graphlib.TopologicalSorter({1: [2]}); hashlib.md5(b"a"); io.StringIO("a\nb"); io.BytesIO(b"a\nb")
ipaddress.IPv4Address("192.0.0.9"); ipaddress.ip_address("::ffff:10.0.0.1")
ipaddress.IPv4Network("10.0.0.0/30"); random.Random(1); re.compile(r"(?P<a>\w)(b)?")
re.match("(a)(b)?", "a"); statistics.NormalDist(1, 2); string.Template("$a")
types.MappingProxyType({1: 2}); urllib.parse.urlparse("http://u@h:1/p;q?a=1#f"); uuid.NAMESPACE_DNS
types.SimpleNamespace(a=1); pathlib.PurePosixPath("a/b.c")
"""
_MODULES = (array, collections, datetime, decimal, difflib, fractions, graphlib, hashlib, io)
_MODULES += (ipaddress, pathlib, random, re, statistics, string, types, urllib, uuid, zoneinfo)
_NAMES = {module.__name__: module for module in _MODULES}
# They read the clock or chance, or show where an object is.
_UNREPEATABLE = {
    "now",
    "utcnow",
    "today",
    "id",
    "seed",
    "Random",
    "hash",
    "clear_cache",
    "buffer_info",
}
# They never end for some numbers, so they get few.
_DELICATE = {"betavariate", "gammavariate", "vonmisesvariate", "fill", "shorten", "wrap"}
_GENTLE = ["1", "2", "7", '"ab c"', r'"a,b\n  c\n \n"']
_CHANGEABLE = collections.abc.MutableSequence, collections.abc.MutableMapping, set, io.StringIO
_ADDRESS = re.compile(r"0x[0-9a-f]{6,}")


def _makers(text):
    texts = re.split(r"; |\n", text.strip())
    return {each: eval(f"lambda: {each}", _NAMES) for each in texts}


_VALUES, _OBJECTS = _makers(VALUES), _makers(OBJECTS)


def attributes():
    """The public ones, as (object, attribute)."""
    found = [(text, name) for text, make in _OBJECTS.items() for name in dir(make())]
    return [pair for pair in found if pair[1][0] != "_" or pair[1] in ("_asdict", "_make")]


def _shown(value):
    if isinstance(value, collections.OrderedDict):  # Its text is refused apart.
        return _shown(dict(value))
    if isinstance(value, set | frozenset):  # None and NaN hash by address, but not in the cluster.
        return str(sorted(map(_shown, value)))
    if isinstance(value, io.StringIO):
        return repr(value.getvalue())
    if hasattr(value, "hexdigest"):
        return value.hexdigest()
    if hasattr(type(value), "__next__"):
        return f"yields {[_shown(each) for each in itertools.islice(value, 5)]}"
    return "a function" if callable(value) else _ADDRESS.sub("", repr(value))


def _call(find, texts):
    """The result and the arguments afterwards, or the class and arguments of the error."""
    arguments = [_VALUES[text]() for text in texts]
    try:
        owner, function = find()
        result = function(*arguments) if callable(function) else function
        changed = [each for each in (owner, *arguments) if isinstance(each, _CHANGEABLE)]
        text = " ".join(map(_shown, [result, *changed]))
        return text if len(text) < 200 else f"{text[:200]} {zlib.crc32(ascii(text).encode())}"
    except Exception as error:
        kind = type(error)
        return kind.__module__, kind.__name__, sys.intern(_ADDRESS.sub("", str(error))[:300])


def _finder(owner, name):
    if owner in _OBJECTS:
        return lambda: (made := _OBJECTS[owner](), getattr(made, name))
    function = getattr(importlib.import_module(owner), name)
    if owner == "random":
        return lambda: (random.seed(1), function)
    return lambda: (None, function)


def _arguments(name):
    dice, texts = random.Random(name), _GENTLE if name in _DELICATE else list(_VALUES)
    yield from [(), *zip(texts)]
    for count in 2, 3:
        for _ in range(CALLS // (count - 1)):
            # Neighbours are of like types, and so more often make a call that succeeds.
            first, reach = dice.random() * len(texts), 12 if dice.random() < 0.5 else len(texts)
            places = [first + dice.random() * reach for _ in range(count)]
            yield tuple(texts[int(place) % len(texts)] for place in places)


def _is_callable(find):
    try:
        return callable(find()[1])
    except AttributeError:  # This Python lacks it.
        return False


def outcomes(owner, name):
    """By the text that follows the name. `owner` is a module, or one of OBJECTS."""
    if name in _UNREPEATABLE:
        return {}
    find = _finder(owner, name)
    with warnings.catch_warnings(action="ignore"), decimal.localcontext(decimal.Context()):
        if not _is_callable(find):
            return {"": _call(find, ())}
        return {f"({', '.join(texts)})": _call(find, texts) for texts in _arguments(name)}


if __name__ == "__main__":
    asked = pickle.load(sys.stdin.buffer)
    pickle.dump({each: outcomes(*each) for each in asked}, sys.stdout.buffer)
