"""Where this Python would answer otherwise than the cluster's, which is 3.11.

The job is changed to match, or refused by name. The cluster itself follows the client for `sum`,
and refuses newer syntax and characters.
"""

import ast
import enum
import functools
import re
import sys
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from ..errors import Refused
from .scopes import Scope
from .snippets import Edit, Snippet, span
from .sources import Definition
from .values import SUPPORT, Global, import_expression, is_standard

CLUSTER_MINOR = 11
IS_NEWER = sys.version_info.minor > CLUSTER_MINOR


@dataclass(frozen=True)
class Change:
    minor: int
    name: str
    words: str  # The job has all of these among its words, where a|b is either.
    # The cluster raises an error where the client does not, which is noticed unless it is caught.
    # So the last of the words counts only if it may be met inside a try statement.
    if_caught: bool = False


_CHANGES = [
    *(
        Change(12, f"statistics.{name}", f"statistics {name}")
        for name in ("correlation", "covariance", "linear_regression")
    ),
    Change(12, "statistics.fmean with weights", "statistics fmean <weights>"),
    Change(12, "NormalDist.samples", "NormalDist samples"),
    Change(12, "builtins.sum (plain sum is fine)", "<builtins.sum>"),
    Change(12, "Counter.total as a value (calling it is fine)", "<Counter.total>"),
    Change(12, "%:z in a format", "<%:z>"),
    Change(12, "the text of an OrderedDict", "<OrderedDict as text>"),
    Change(12, "locals or eval in a comprehension", "<locals in a comprehension>"),
    Change(12, "the text of an error from min or max", "<ValueError as text> min|max"),
    Change(12, "Enum's `in` with a value", "Enum|IntEnum|StrEnum TypeError <in>", True),
    Change(12, "formatting a Fraction", "Fraction <format>|format", True),
    Change(12, "is_integer on an int", "is_integer AttributeError|hasattr|getattr"),
    Change(12, "urllib.parse's joining of URLs", "urlunsplit|urlunparse|urljoin|geturl|urldefrag"),
    Change(12, "csv.Sniffer", "csv Sniffer"),
    Change(12, "colorsys.rgb_to_hls", "rgb_to_hls"),
    Change(12, "ipaddress with IPv6", "ipaddress IPv6Address|IPv6Network|ipv4_mapped|exploded"),
    Change(13, "statistics.quantiles of one value", "statistics quantiles", True),
    Change(13, "statistics.geometric_mean of zero", "statistics geometric_mean", True),
    Change(13, "exec, or a change to locals()", "<changes locals>"),
    Change(13, "fnmatch.translate", "fnmatch translate"),
    Change(13, "the text of an error from json", "<ValueError as text> json loads"),
    Change(14, "NormalDist.cdf and overlap", "NormalDist cdf|overlap"),
    Change(14, "arithmetic on complex numbers", "complex|cmath|<imaginary> sum|<arithmetic>"),
    Change(14, "the text of a ZeroDivisionError", "<ZeroDivisionError as text> <divides>"),
    Change(14, "the text of an error from math", "<ValueError as text> math"),
    Change(14, "the text of an error from index", "<ValueError as text> index"),
    Change(14, "difflib.ndiff and Differ", "difflib ndiff|Differ"),
    Change(14, r"\B in a pattern", r"re <\B>"),
]
_TOLERANT = {"Exception", "BaseException", "ValueError", "TypeError", "StatisticsError"}
_COMPREHENSIONS = ast.ListComp, ast.SetComp, ast.DictComp


def refuse_changes(sent: list[Snippet], standard: Iterable[Global], values: str) -> None:
    """`values` is the text of the values that are sent."""
    if not IS_NEWER:
        return
    words = {mark for text, mark in (("%:z", "<%:z>"), (r"\\B", r"<\B>")) if text in values}
    for snippet in sent:
        words |= _marks(snippet)
    for place in standard:
        words.update((*place.module.split("."), place.name, f"<{place.module}.{place.name}>"))
    guarded = set().union(*map(_guarded_marks, sent))
    if any(node.name in guarded for each in sent for node in _definitions(each)):
        guarded = words
    for change in _CHANGES:
        *others, last = _conditions(change.words)
        if (guarded if change.if_caught else words).isdisjoint(last):
            continue
        if change.minor <= sys.version_info.minor and not any(map(words.isdisjoint, others)):
            raise _refusal(change.name, change.minor)


@functools.cache
def _conditions(words: str) -> list[list[str]]:
    return [either.split("|") for either in re.findall(r"(?:<[^>]*>|[\w|])+", words)]


def _refusal(name: str, minor: int) -> Refused:
    return Refused(
        f"{name} changed in Python 3.{minor}, and the cluster runs 3.{CLUSTER_MINOR}; write it "
        f"another way, or run the job from Python 3.{CLUSTER_MINOR}"
    )


def _name(node: ast.AST | None) -> str:
    return str(getattr(node, "id", None) or getattr(node, "attr", ""))


@functools.lru_cache(maxsize=4096)
def _marks(snippet: Snippet) -> frozenset[str]:
    """Its names, and words in angle brackets for what else it does."""
    nodes = list(ast.walk(snippet.tree))
    marks = {_name(node) for node in nodes}
    marks |= {node.name for node in nodes if isinstance(node, ast.alias)}
    marks -= {node.id for node in nodes if isinstance(node, ast.Name)} - {*snippet.names}
    ordered = {
        _name(target)
        for node in nodes
        if isinstance(node, ast.Assign)
        and _name(getattr(node.value, "func", None)) == "OrderedDict"
        for target in node.targets
    }
    for node in nodes:
        marks.update(_marks_of(node))
        for shown in _shown_by(node):
            if _name(shown) in ordered or _name(getattr(shown, "func", None)) == "OrderedDict":
                marks.add("<OrderedDict as text>")
    if any(path[-2:] == ("Counter", "total") for path in snippet.paths):
        marks.add("<Counter.total>")
    return frozenset(marks)


@functools.lru_cache(maxsize=4096)
def _definitions(snippet: Snippet) -> list[ast.FunctionDef]:
    return [node for node in ast.walk(snippet.tree) if isinstance(node, ast.FunctionDef)]


@functools.lru_cache(maxsize=4096)
def _guarded_marks(snippet: Snippet) -> frozenset[str]:
    """Those of the code whose ValueError or TypeError may be caught."""
    marks = set()
    for block in ast.walk(snippet.tree):
        caught = {name for each in getattr(block, "handlers", ()) for name in _caught(each)}
        is_suppressed = isinstance(block, ast.With) and "suppress" in snippet.words
        for statement in getattr(block, "body") if is_suppressed or caught & _TOLERANT else ():
            for node in ast.walk(statement):
                marks |= {_name(node), *_marks_of(node)}
    return frozenset(marks)


def _caught(handler: ast.ExceptHandler) -> set[str]:
    return set(map(_name, ast.walk(handler.type))) if handler.type else {"Exception"}


def _shown_by(node: ast.AST) -> list[ast.expr]:
    if isinstance(node, ast.Call) and _name(node.func) in ("str", "repr", "format", "pformat"):
        return node.args
    return [node.value] if isinstance(node, ast.FormattedValue) else []


def _marks_of(node: ast.AST) -> Iterator[str]:
    if isinstance(node, ast.Constant):
        text = node.value if isinstance(node.value, str) else ""
        yield from (f"<{part}>" for part in ("%:z", r"\B") if part in text)
        yield from ["<imaginary>"] * isinstance(node.value, complex)
    elif isinstance(node, ast.Call):
        if any(each.arg == "weights" for each in node.keywords) or (
            _name(node.func) == "fmean" and len(node.args) > 1
        ):
            yield "<weights>"
        if _name(node.func) == "exec" and len(node.args) == 1:
            yield "<changes locals>"
    elif isinstance(node, ast.FormattedValue) and node.format_spec:
        yield "<format>"
    elif isinstance(node, ast.Subscript) and not isinstance(node.ctx, ast.Load):
        yield from ["<changes locals>"] * (_name(getattr(node.value, "func", None)) == "locals")
    elif isinstance(node, _COMPREHENSIONS):
        calls = [each for each in ast.walk(node) if isinstance(each, ast.Call)]
        if any(
            (_name(c.func), len(c.args)) in (("locals", 0), ("vars", 0), ("eval", 1)) for c in calls
        ):
            yield "<locals in a comprehension>"
    elif isinstance(node, ast.ExceptHandler):
        yield from _marks_of_handler(node)
    elif isinstance(node, ast.BinOp | ast.AugAssign):
        yield "<arithmetic>"
    elif isinstance(node, ast.Div | ast.FloorDiv | ast.Mod | ast.Pow):
        yield "<divides>"
    elif isinstance(node, ast.In | ast.NotIn):
        yield "<in>"


def _marks_of_handler(handler: ast.ExceptHandler) -> Iterator[str]:
    parts = [part for node in ast.walk(handler) for part in _shown_by(node)]
    parts += [
        n.value for n in ast.walk(handler) if isinstance(n, ast.Attribute) and n.attr == "args"
    ]
    if handler.name in set(map(_name, parts)):
        for kind in ValueError, ZeroDivisionError:
            if _caught(handler) & {base.__name__ for base in kind.__mro__}:
                yield f"<{kind.__name__} as text>"


class Totals(enum.Enum):
    """What is sent for `x.total()`. A Counter's calls the cluster's own `sum`, not the client's."""

    AS_WRITTEN = enum.auto()
    AS_SUMS = enum.auto()  # Nothing but a Counter has such a method.
    BY_TYPE = enum.auto()


def totals_for(
    definitions_sent: list[tuple[Snippet, Scope, str]],
    definitions: list[tuple[Global, Any]],
    standard: Iterable[Global],
) -> Totals:
    sent = [snippet for snippet, _, _ in definitions_sent]
    if not IS_NEWER or not any(".total()" in snippet.text for snippet in sent):
        return Totals.AS_WRITTEN
    if all(place.name != "Counter" for place in standard):
        return Totals.AS_WRITTEN
    other = re.compile(r"def total\b|\.total\b(?!\(\))|\btotal ?=.*lambda|\bsum\b(?!\()|def sum\b")
    is_plain = (
        all(scope.means("sum", sum) for _, scope, _ in definitions_sent)
        and not any(
            hasattr(each, "total") or "total" in getattr(each, "__dataclass_fields__", ())
            for _, each in definitions
        )
        and not any(other.search(snippet.text) for snippet in sent)
    )
    return Totals.AS_SUMS if is_plain else Totals.BY_TYPE


@functools.lru_cache(maxsize=4096)
def edit_totals(definition: Definition, totals: Totals) -> tuple[Edit, ...]:
    if totals is Totals.AS_WRITTEN:
        return ()
    before, after = "sum(", ".values())"
    if totals is Totals.BY_TYPE:
        counter = f"{import_expression('collections')}.Counter"
        test = f"getattr(c.__class__, 'total', 0) is {counter}.total"
        before, after = f"(lambda c: {SUPPORT}.sum(c.values()) if {test} else c.total())(", ")"
    edits: list[Edit] = []
    for node in ast.walk(definition.node):
        if isinstance(node, ast.Call) and node.end_lineno and node.end_col_offset:
            line, end = node.end_lineno, node.end_col_offset
            if definition.file.lines[line - 1].encode()[:end].endswith(b".total()"):
                edits.append((span(node.lineno, node.col_offset, node.col_offset), before))
                edits.append((span(line, end - len(".total()"), end), after))
    return tuple(edits)


# The cluster's messages, by the version that first accepts what it did not.
_ACCEPTED = [
    (12, "unsupported operand type.*'in'.*'EnumType'", "Enum's `in` with a value"),
    (12, "Invalid literal for Fraction: .* /|Invalid literal for Fraction: .*/ ", "Fraction"),
    (13, "^must have at least two data points", "statistics.quantiles"),
    (13, "^geometric mean requires", "statistics.geometric_mean"),
    (13, "'float' object has no attribute 'numerator'", "statistics.stdev of a NaN"),
    (14, r"bad escape \\z", r"\z in a pattern"),
    (14, "^hour must be in 0..23", "fromisoformat with 24:00"),
]
_REWORDED = [
    (12, r"^(min|max)\(\) arg is an empty sequence", r"\1() iterable argument is empty"),
    (13, "^float modulo$", "float modulo by zero"),
    (14, r"^(float|integer) .*(by zero|divmod\(\))$|^float divmod\(\)$", "division by zero"),
]
_LACKS = re.compile(
    r"(?:module|type object) '([\w.]+)' has no attribute '(\w+)'|'([\w.]+)' object has no "
    r"attribute '(\w+)'|cannot import name '(\w+)' from '([\w.]+)'"
)


def as_here(error: BaseException) -> BaseException:
    """A job's exception as this Python would raise it, or a refusal if it might not."""
    if not IS_NEWER or not is_standard(type(error).__module__):
        return error
    message = str(error)
    for minor, pattern, name in _ACCEPTED:
        if minor <= sys.version_info.minor and re.search(pattern, message):
            return _refusal(name, minor)
    if isinstance(error, AttributeError | ImportError) and (found := _LACKS.match(message)):
        owner, name = [part for part in found.groups() if part][:: -1 if found[5] else 1]
        if hasattr(_standard_object(owner), name):
            return Refused(f"{owner}.{name} is newer than the cluster's Python 3.{CLUSTER_MINOR}")
    for minor, pattern, wording in _REWORDED:
        if minor <= sys.version_info.minor and re.search(pattern, str(error)):
            error.args = (re.sub(pattern, wording, str(error)),)
    return error


def _standard_object(name: str) -> Any:
    if is_standard(name) and name in sys.modules:
        return sys.modules[name]
    module, _, last = name.rpartition(".")
    homes = [module] if module else ["builtins", "collections", "fractions", "datetime", "decimal"]
    return next(
        (getattr(sys.modules[h], last) for h in homes if hasattr(sys.modules.get(h), last)), None
    )
