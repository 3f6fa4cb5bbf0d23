"""The uses of what agreed.py accepts that a newer Python answers otherwise.

They come from each release's notes, and from tests/client/test_agreement.py.
"""

import functools
import re
from dataclasses import dataclass
from ipaddress import ip_address

from .reach import Reach


@dataclass(frozen=True)
class Change:
    minor: int
    name: str
    words: str  # The job has all of these among its words, where a|b is either.
    # Only the cluster raises one of these errors, which is noticed unless the job catches it. So
    # the last of the words counts only in code that such a handler guards.
    if_caught: str = ""
    unless: str = ""  # A word that shows the use to be harmless.

    def applies_to(self, reach: Reach) -> bool:
        *others, last = _conditions(self.words)
        if self.unless in reach.words or any(map(reach.words.isdisjoint, others)):
            return False
        if not self.if_caught:
            return not reach.words.isdisjoint(last)
        kinds = self.if_caught.split()
        return any(
            not g.kinds.isdisjoint(kinds) and not g.words.isdisjoint(last) for g in reach.guards
        )


@functools.cache
def _conditions(words: str) -> list[list[str]]:
    return [either.split("|") for either in re.findall(r"(?:<[^>]*>|[\w|])+", words)]


_VALUE, _TYPE, _ATTRIBUTE = "ValueError", "TypeError", "AttributeError"
_ANY = f"{_VALUE} {_TYPE} {_ATTRIBUTE}"
_ENUM = "Enum|IntEnum|StrEnum|Flag|IntFlag"
_ARITHMETIC = "sum|prod|operator|pow|<BinOp>|<AugAssign>"
_KINDS = "is_reserved|is_multicast|is_link_local|is_global|is_loopback|is_unspecified"
_MAPPED = "an IPv4 address written as IPv6 (IPv4Address is fine)"
_NEW_ATTRIBUTES = "is_integer|binomialvariate|ipv6_mapped|from_number|resize|getChildren"
_OF_PATHS = """with_name|with_stem|with_suffix|with_segments|relative_to|is_relative_to|match
    |full_match|parser|stem|suffix|suffixes""".replace(
    "\n    ", ""
)
_HINTS = "get_type_hints|__annotations__|fields"
_REWORKED = "pathlib|ipaddress|NormalDist|array|Random|graphlib|urllib|Fraction"
_CSV_OPTIONS = "<an odd end of lines>|<dialect=>"
_CSV_SPACES = "<skipinitialspace=> <maybe a space as a mark>|escapechar|quotechar"
_PATTERNS = "compile|search|match|fullmatch|findall|finditer|split|sub|subn|expand"


def _kinds_are_followed() -> bool:
    """The cluster can take all kinds from the IPv4 address. Some releases take only a few."""
    plain = (
        "240.0.0.1",
        "224.0.0.1",
        "169.254.0.1",
        "100.64.0.1",
        "127.0.0.1",
        "0.0.0.0",
    )
    return all(
        getattr(ip_address(f"::ffff:{address}"), kind) == getattr(ip_address(address), kind)
        for address in plain
        for kind in _KINDS.split("|")
    )


CHANGES = [
    # The language and the built-ins.
    Change(12, "builtins.sum (plain sum is fine)", "builtins <builtins.sum>"),
    Change(12, "locals or eval in a comprehension", "<locals in a comprehension>"),
    Change(12, "what __import__ may find", "<imports by text>"),
    Change(
        12,
        "what computed code may reach (eval of given text is fine)",
        "<computed code>",
    ),
    Change(
        12,
        "what a computed name may reach in that module",
        f"<computed name> {_REWORKED}",
    ),
    Change(
        14,
        "grouping after the point",
        "<.6_>|<computed format> <format>|format",
        _VALUE,
    ),
    Change(12, "the depth of a RecursionError", "RecursionError"),
    Change(12, "a slice as a key", "slice", _TYPE),
    Change(
        12,
        "a flag that is no bool or int",
        "<splitlines of 1>|<any value as a flag>",
        _TYPE,
    ),
    Change(
        12,
        "the set of methods of that class",
        f"hasattr|<getattr of 3> {_NEW_ATTRIBUTES}",
    ),
    Change(12, "the set of methods of that class", _NEW_ATTRIBUTES, _ATTRIBUTE),
    Change(13, "exec, or a change to locals()", "<changes locals>|<exec of 1>"),
    Change(13, "classmethod on another decorator", "<class property>"),
    Change(12, "the list of a class's members", "<lists a class>", unless="startswith"),
    Change(13, "str.replace with count=", "replace <count=>", _TYPE),
    Change(13, "eval with keywords", "eval|exec <globals=>|<locals=>", _TYPE),
    Change(14, "map with strict=", "map <strict=>", _TYPE),
    Change(14, "fromhex", "fromhex", _ANY),
    Change(14, "the truth of NotImplemented", "<truth of a comparison>"),
    Change(14, "the truth of NotImplemented", "NotImplemented", _TYPE),
    Change(14, "a copy of an iterator of itertools", "itertools copy|deepcopy", _TYPE),
    Change(14, "arithmetic on complex numbers", f"complex|<imaginary> {_ARITHMETIC}"),
    Change(12, "sum with a subclass of float", "<subclass of float> sum|total"),
    Change(13, "the indentation of a docstring", "__doc__ <indented docstring>"),
    Change(13, "what a generator's close returns", "<Yield> <value of close>"),
    # Classes.
    Change(12, "asdict of a defaultdict", "defaultdict asdict|astuple", _TYPE),
    Change(12, "Enum's `in` with a value", f"{_ENUM} <In>|<NotIn>", _TYPE),
    Change(12, "finding an enum's member by several values", "<tuple in an enum>", _TYPE),
    Change(12, "an enum that mixes in a class", "<enum with a mixin>"),
    Change(12, "inverting a Flag", "Flag|IntFlag <Invert>"),
    Change(13, "a class inside an enum", "<class in an enum>"),
    Change(13, "partial as a member of an enum", f"{_ENUM} <partial in a class>"),
    Change(13, "the error of dataclasses.replace", "dataclasses <init=> replace", _ANY),
    Change(13, "SimpleNamespace of a dict", "<SimpleNamespace of 1>", _TYPE),
    Change(14, "partial as a method", "<partial in a class>"),
    Change(14, "the text of a type hint", f"Optional|Union {_HINTS} <shows an object>"),
    Change(12, "the module of a made dataclass", "make_dataclass __module__"),
    Change(12, "UserDict.get with __missing__", "UserDict <def __missing__> get"),
    Change(
        12,
        "the name of a lambda in a comprehension",
        "<Lambda> <ListComp> __qualname__",
    ),
    Change(
        12,
        "the class of an error in __set_name__",
        "<def __set_name__> <Raise> <ClassDef>",
        _ANY,
    ),
    Change(13, "auto() after a member that is a text", "<auto beside a text>"),
    Change(
        13,
        "super() in a dataclass with slots",
        "dataclass <slots=> <super of 0>",
        _TYPE,
    ),
    Change(14, "the class of Optional and Union", "Optional|Union UnionType"),
    Change(14, "the class of Optional and Union", "<class of a union>"),
    Change(
        14,
        "the class of Optional and Union",
        f"Optional|Union {_HINTS} <class of a hint>",
    ),
    Change(14, "pow of three with __rpow__", "__rpow__ <pow of 3>", _TYPE),
    Change(
        12,
        "whether a slice or a read-only view hashes",
        "Hashable slice|MappingProxyType",
    ),
    # The library.
    Change(
        12,
        "csv's numbers with an escape",
        "reader|DictReader <quoting by type> <escapechar=>",
    ),
    Change(14, "the versions of a UUID", "UUID <version over 5>", _VALUE),
    Change(13, "hashlib with data=", "hashlib <data=>", _TYPE),
    Change(
        12,
        "suppress of an exception group",
        "suppress ExceptionGroup|BaseExceptionGroup",
    ),
    Change(13, "json's indent with skipkeys", "<skipkeys=> <indent=>"),
    Change(
        12,
        "that keyword of dataclasses",
        "dataclasses <module=>|<decorator=>|<doc=>",
        _TYPE,
    ),
    Change(13, "ChainMap.fromkeys with iterable=", "ChainMap fromkeys <iterable=>"),
    Change(14, "get_type_hints with format=", "get_type_hints <format=>", _TYPE),
    Change(13, "hashlib with string=", "hashlib blake2b|blake2s|new <string=>", _TYPE),
    Change(14, "reduce with initial=", "reduce <initial=>", _TYPE),
    Change(12, "statistics.fmean with weights", "fmean <fmean of 2>|<weights=>"),
    Change(12, "NormalDist.samples", "NormalDist samples"),
    Change(12, "Counter.total as a value (calling it is fine)", "<unbound total>"),
    Change(12, "%:z in a format", "<%:z>"),
    Change(
        12,
        "the weekday from calendar.monthrange (int() of it is fine)",
        "calendar <weekday of a month>",
    ),
    Change(
        12,
        "calendar.monthrange by another name",
        "<calendar.monthrange>",
        unless="<days of a month>",
    ),
    Change(
        12,
        "what Fraction accepts",
        "Fraction <format>|format|Fraction|limit_denominator",
        _ANY,
    ),
    Change(12, "a float as a bound of a random integer", "<float as a bound>"),
    Change(12, "the errors of random", "random randint|randrange|expovariate", _ANY),
    Change(12, "math.nextafter with steps=", "<steps=>", _TYPE),
    Change(
        12,
        "what urllib.parse accepts",
        "urllib parse_qs|parse_qsl|urlparse|urlsplit",
        f"{_TYPE} {_ATTRIBUTE}",
    ),
    Change(12, "urllib.parse's joining of URLs", "urllib geturl"),
    Change(12, _MAPPED, "<keeps an address> <shows an object>"),
    Change(12, _MAPPED, "ip_address <shows an object>", unless="<tests an address>"),
    Change(12, _MAPPED, "ip_network <::ffff:> <shows an object>"),
    Change(12, _MAPPED, "ip_address compressed|exploded"),
    *([] if _kinds_are_followed() else [Change(12, _MAPPED, f"ip_address {_KINDS}")]),
    Change(12, "that member of a path", f"pathlib {_OF_PATHS}"),
    Change(12, "the flag of b64decode", "<b64decode of 3>|<validate=>", _TYPE),
    Change(12, "csv's quoting with that option", f"writer|DictWriter {_CSV_OPTIONS}"),
    Change(12, "csv's skipinitialspace with that mark", f"writer|DictWriter {_CSV_SPACES}"),
    Change(13, "array.clear", "array clear", _ATTRIBUTE),
    Change(13, "the name of re.error", f"re <name of a class> {_PATTERNS}", _TYPE),
    Change(12, "the directives of strptime", "<%Od> strptime", _VALUE),
    Change(13, "the directives of strptime", "<%F>|<computed date format> strptime", _VALUE),
    Change(13, "statistics.quantiles of one value", "statistics quantiles", _VALUE),
    Change(13, "statistics.geometric_mean of zero", "statistics geometric_mean", _VALUE),
    Change(13, "statistics.stdev of a NaN", "statistics stdev|pstdev", _ATTRIBUTE),
    Change(14, "NormalDist.cdf and overlap", "NormalDist cdf|overlap"),
    Change(14, "date.strptime and time.strptime", "<strptime of a date>", _ATTRIBUTE),
    Change(14, "TopologicalSorter.prepare, called twice", "graphlib prepare", _VALUE),
    Change(14, r"\B in a pattern", r"re <\B>"),
    Change(14, r"\z in a pattern", r"re <\z>"),
]
