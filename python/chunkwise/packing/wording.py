"""The text of errors, which each Python words in its own way. Text that is not known to agree
neither reaches the job's answer nor is raised as if it were this Python's."""

import builtins
import re
import sys
from typing import Any

from ..errors import Refused
from .agreed import CLUSTER_MINOR, IS_NEWER
from .reach import Guard
from .values import is_standard

# All their errors read the same everywhere.
_QUIET_CALLS = frozenset(
    """abs append bool Decimal endswith float int isdigit isinstance items keys len lower lstrip
    partition print rstrip split startswith str strip type upper values dataclass""".split()
)
# Syntax whose errors were reworded: the first version, the class, and the marks of reach.py.
_REWORDED_SYNTAX = [
    (
        12,
        "TypeError",
        {
            "<Pow>",
            "<in place>",
            "<unpacks>",
            "<With>",
            "<Slice>",
            "<int of 3>",
            "<str of 2>",
            "<str of 3>",
        },
    ),
    (
        13,
        "TypeError",
        {"<Lt>", "<LtE>", "<Gt>", "<GtE>", "<keyword>", "<startswith of 0>", "<endswith of 0>"},
    ),
    (13, "AttributeError", {"<sets an attribute>"}),
    (13, "ZeroDivisionError", {"<Mod>"}),
    (14, "ZeroDivisionError", {"<Div>", "<FloorDiv>", "<Pow>"}),
    (
        14,
        "TypeError",
        {"<In>", "<NotIn>", "<Subscript>", "<Dict>", "<Set>", "<DictComp>", "<SetComp>"},
    ),
    (14, "ValueError", {"<unpacks>"}),
]
# The cluster's messages: the class, a pattern, the first version that differs, and its wording.
_MESSAGES: list[tuple[str, str, int, str | None]] = [
    (
        "ValueError",
        r"(min|max)\(\) arg is an empty sequence",
        12,
        r"\1() iterable argument is empty",
    ),
    (
        "ZeroDivisionError",
        r"(float |integer )?(floor )?(division|modulo|division or modulo) by zero"
        r"|float (modulo|divmod\(\))",
        14,
        "division by zero",
    ),
    ("ZeroDivisionError", "float modulo", 13, "float modulo by zero"),
    ("ValueError", ".* is not in list", 14, "list.index(x): x not in list"),
    (
        "ValueError",
        r"math domain error|day is out of range for month|too many values to unpack .*",
        14,
        None,
    ),
    (
        "TypeError",
        r"unhashable type: '(list|dict|set)'|argument of type '\w+' is not iterable",
        14,
        None,
    ),
]
# These fail otherwise, or not at all, for arguments on which the cluster raises an everyday error.
_UNLIKE = """delattr geometric_mean indent parse_qs parse_qsl pstdev quantiles randint randrange
    setattr stdev timegm urlparse urlsplit""".split()
# The messages that read the same everywhere, by class. Each line is a pattern.
_AGREED = {
    "ArithmeticError": r"\[<class 'decimal\.\w+'>.*\]",
    "AssertionError": ".*",
    "AttributeError": r"""'[\w.]+' object has no attribute '(?!numerator)[a-zA-Z]\w*'
        type object '\w+' has no attribute '[a-zA-Z]\w*'
        cannot assign to field .*""",
    "IndexError": r"(\w+ )?(assignment )?index out of range|pop from (an )?empty \w+|no such group",
    "KeyError": ".*",
    "NameError": r"name '\w+' is not defined|cannot access (local|free) variable .*",
    "OverflowError": r"""math range error|date value out of range
        cannot convert float infinity to integer""",
    "RecursionError": "maximum recursion depth exceeded",
    "RuntimeError": r"\w+ changed size during iteration|deque mutated during iteration",
    "StopIteration": "",
    "TypeError": r"""unsupported operand type\(s\) for [-+*/%]+=?: '[\w.]+' and '[\w.]+'
        '[<>]=?' not supported between instances of '[\w.]+' and '[\w.]+'
        '[\w.]+' object is not (subscriptable|callable|iterable)
        can only concatenate \w+ \(not "[\w.]+"\) to \w+
        object of type '[\w.]+' has no len\(\)
        (int|float)\(\) argument must be a string.*
        can't (compare|subtract) offset-naive and offset-aware datetimes
        (list|tuple) indices must be integers or slices, not \w+
        must be real number, not \w+
        unsupported format string passed to NoneType.__format__""",
    "ValueError": r"""invalid literal for int\(\) with base \d+: .*
        could not convert string to float: .*
        cannot convert float NaN to integer
        not enough values to unpack .*
        substring not found|list.remove\(x\): x not in list
        time data .* does not match format '([^%]|%[YmdHMSfbByj])*'
        \w+ requires at least (one|two) data points?|no (median|mode) for empty data""",
}


def refuse_reading(guard: Guard) -> None:
    """Unless each error that the handler may catch reads the same here as in the cluster."""
    causes = sorted(name for name in guard.calls - _QUIET_CALLS if not _is_built_in_error(name))
    causes += ["re"] * ("re" in guard.words)  # It shares names with str.
    for minor, kind, marks in _REWORDED_SYNTAX:
        if minor <= sys.version_info.minor and kind in guard.kinds and marks & guard.words:
            causes.insert(0, f"an operation that raises {kind}")
    if causes:
        raise Refused(
            f"the job reads the text of a caught error, and Python 3.{sys.version_info.minor} may "
            f"word one from {causes[0] or 'a call'} otherwise than the cluster's "
            f"3.{CLUSTER_MINOR}; use the error's class or a message of your own, or put less in "
            "the try statement"
        )


def _is_built_in_error(name: str) -> bool:
    return name.endswith("Error") and name in vars(builtins)


def as_here(error: BaseException, traceback: str) -> BaseException:
    """A job's exception as this Python would raise it, or a refusal if it might not.
    `traceback` is the cluster's text."""
    kind, message = type(error), str(error)
    if not IS_NEWER or not is_standard(kind.__module__):
        return error
    line = ["", *re.findall(r'^  File ".*\n    (.*)', traceback, re.MULTILINE)][-1]
    if re.search(rf"\braise [\w.]*\b{kind.__name__}\b", line):
        return error
    if newer := _newer_member(message):
        return Refused(f"{newer} is newer than the cluster's Python 3.{CLUSTER_MINOR}")
    found = [m for m in _MESSAGES if m[0] == kind.__name__ and re.fullmatch(m[1], message)]
    changed = [entry for entry in found if entry[2] <= sys.version_info.minor]
    if changed and (wording := changed[0][3]):
        error.args = (re.sub(changed[0][1], wording, message, count=1),)
        return error
    if not changed and (found or _is_agreed(kind, message, line)):
        return error
    place = f", in `{line}`" if line else ""
    refusal = Refused(
        f"on the cluster's Python 3.{CLUSTER_MINOR} the job raised {kind.__name__}: {message}"
        f"{place}; Python 3.{sys.version_info.minor} may word that otherwise, or raise nothing"
    )
    refusal.__cause__ = error
    return refusal


def _is_agreed(kind: type, message: str, line: str) -> bool:
    if issubclass(kind, TypeError | AttributeError | ValueError | OverflowError):
        if not set(re.findall(r"(\w+)\(", line)).isdisjoint(_UNLIKE):
            return False
        assigned = re.findall(r"\.(\w+) *=(?!=)", line)  # 3.13 says more of an object with slots.
        if any(message.endswith(f"attribute '{name}'") for name in assigned):
            return sys.version_info < (3, 13)
    patterns = [
        p for base in kind.__mro__ for p in re.split(r"\n +", _AGREED.get(base.__name__, "(?!)"))
    ]
    return any(re.fullmatch(pattern, message, re.DOTALL) for pattern in patterns)


_LACKS = re.compile(
    r"(?:module|type object) '([\w.]+)' has no attribute '(\w+)'|'([\w.]+)' object has no "
    r"attribute '(\w+)'|cannot import name '(\w+)' from '([\w.]+)'"
)


def _newer_member(message: str) -> str | None:
    """What the cluster says that it lacks, if this Python has it."""
    if not (found := _LACKS.match(message)):
        return None
    owner, name = [part for part in found.groups() if part][:: -1 if found[5] else 1]
    return f"{owner}.{name}" if hasattr(_standard_object(owner), name) else None


def _standard_object(name: str) -> Any:
    if is_standard(name) and name in sys.modules:
        return sys.modules[name]
    module, _, last = name.rpartition(".")
    homes = (
        [module]
        if module
        else "builtins collections fractions datetime decimal random ipaddress logging".split()
    )
    return next(
        (getattr(sys.modules[h], last) for h in homes if hasattr(sys.modules.get(h), last)), None
    )
