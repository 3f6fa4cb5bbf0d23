"""A call that only a newer Python allows raises an error on the cluster. That is noticed, unless
the job catches it. So a job may catch such errors only from the calls and keywords that are listed
here, apart from those of their uses that changes.py refuses."""

import sys

from ..errors import Refused
from .agreed import CLUSTER_MINOR, LIBRARY
from .reach import Guard, Reach

_OF_MISUSE = frozenset({"TypeError", "ValueError", "AttributeError"})
_MODULES = """abc base64 binascii bisect builtins calendar collections collections.abc
    contextlib copy datetime decimal difflib enum fnmatch functools hashlib heapq html io ipaddress
    itertools json logging math operator pprint random re statistics string sys textwrap
    typing unicodedata urllib.parse zlib zoneinfo""".split()
_NAMES = """asdict astuple dataclass field fields replace DictWriter QUOTE_ALL QUOTE_MINIMAL reader
    QUOTE_NONNUMERIC writer SimpleNamespace UUID NAMESPACE_DNS NAMESPACE_OID
    NAMESPACE_URL""".split()
_OTHERS = frozenset().union(*LIBRARY.values()) - {*_NAMES}
_KEYWORDS = frozenset(
    """abs_tol base byteorder cutoff day days default default_factory defaults delimiter encoding
    end ensure_ascii eq errors fieldnames file fillvalue flags frozen hour hours indent init initial
    k key lineterminator maxlen maxsize maxsplit method microsecond microseconds milliseconds minute
    minutes month n ndigits object_hook order parse_float parse_int prec rel_tol repeat repr reverse
    rounding second seconds sep separators signed slots sort_keys start strict timespec tz tzinfo
    weeks width year""".split()
)


def refuse_catching(guard: Guard, reach: Reach) -> None:
    if guard.kinds.isdisjoint(_OF_MISUSE):
        return
    causes = sorted(
        f"{place.module}.{place.name}"
        for place in reach.library
        if place.module.lstrip("_") not in _MODULES and place.name in guard.calls & _OTHERS
    )
    if "TypeError" in guard.kinds:
        given = {word[1:-2] for word in guard.words if word.endswith("=>")}
        causes += sorted(f"{name}=" for name in given - _KEYWORDS - reach.defined - {"None"})
    if causes:
        raise Refused(
            f"the job may catch an error from {causes[0]}, which Python 3.{sys.version_info.minor} "
            f"may allow where the cluster's 3.{CLUSTER_MINOR} does not; put less in the try "
            "statement, or catch a narrower class"
        )
