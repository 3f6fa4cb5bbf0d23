"""Sources that give their records only once. After a call with one has failed, the same call again
would succeed with only the rest of them, or none."""

import collections
import contextlib
import weakref
from collections.abc import Iterator
from typing import Any

from .errors import Error, InvalidInput

_ADVICE = ". The source is used up, so make it anew from its start"
_by_id: "weakref.WeakValueDictionary[int, Any]" = weakref.WeakValueDictionary()
# Python's own iterators, such as `map`, take no weak reference.
_latest: collections.deque[Any] = collections.deque(maxlen=64)


@contextlib.contextmanager
def taking(source: Any) -> Iterator[None]:
    """Around all that a call does with its source."""
    if not hasattr(type(source), "__next__"):
        yield
        return
    kind = type(source).__name__
    if _by_id.get(id(source)) is source or any(each is source for each in _latest.copy()):
        raise InvalidInput(f"an earlier call has used up some or all of this {kind}; make it anew")
    try:
        yield
    except BaseException as error:
        _remember(source)
        if isinstance(error, Error) and not str(error).endswith(_ADVICE):
            error.args = (f"{error}{_ADVICE}",)
        raise
    if hasattr(source, "__arrow_c_stream__"):
        _remember(source)


def _remember(source: Any) -> None:
    try:
        _by_id[id(source)] = source
    except TypeError:
        _latest.append(source)
