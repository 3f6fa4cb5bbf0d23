"""Sums of NumPy's numbers, as sums of plain ones (plan/write/numpy_addends.h)."""

from typing import Any

from .listed_calls import helper, np


@helper
def is_wide_addend(value: Any) -> bool:
    kind = type(value)
    return kind is np.float64 or kind is np.bool_ or kind is np.int64 and abs(int(value)) <= 1 << 24


@helper
def plain_addend(value: Any) -> Any:
    if type(value) is np.float64:
        return float(value)
    if type(value) is int and abs(value) > 1 << 32:
        raise OverflowError("a total that is an int64 might wrap round on the way")
    return int(value) if is_wide_addend(value) else value


@helper
def widened_sum(total: Any, addend: float) -> Any:
    """The total, with the type that it gets from NumPy's number with the addend's value."""
    if type(total) in (int, np.int64):
        return np.float64(total) if type(addend) is float else np.int64(total)
    if type(total) not in (float, np.float64):
        raise TypeError("it may have taken the plain addends otherwise")
    return np.float64(total)
