"""Gathers the trees of any library in the one form that scoring.py walks."""

import math
import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from .scoring import LARGEST, Margin, forest_margin


@dataclass
class Reading:
    """What a library's model computes."""

    width: int
    margin: Margin
    link: str  # "logistic", "exp" or "".
    takes_missing: bool
    predict: Callable[[Any], Any]  # The library's own scores for an array of rows.
    limits: Sequence[tuple[int, float]] = ()  # Each split's feature and number.


class Unsupported(Exception):
    """Its message completes "the model cannot be used, because ..."."""


def to_float32(number: float) -> float:
    try:
        return float(struct.unpack("f", struct.pack("f", number))[0])
    except OverflowError:
        return math.copysign(math.inf, number)


def _next_float32(single: float, step: int) -> float:
    """`step` is 1 or -1."""
    if single == 0:
        return step * 2.0**-149
    (bits,) = struct.unpack("I", struct.pack("f", single))
    return float(struct.unpack("f", struct.pack("I", bits + (step if single > 0 else -step)))[0])


def limit_after_rounding(limit: float, strict: bool = False) -> float:
    """The greatest float that is at most `limit`, or below it, once rounded to 32 bits."""
    single = to_float32(limit)
    if single > limit or (strict and single == limit):
        single = _next_float32(single, -1)
    if math.isinf(single):
        return single
    middle = (single + _next_float32(single, 1)) / 2
    return middle if to_float32(middle) == single else math.nextafter(middle, -math.inf)


class Forest:
    def __init__(self, width: int) -> None:
        self.width = width
        self.roots: list[int] = []
        self.limits: list[tuple[int, float]] = []
        self._nodes: list[tuple[int, float, int, int]] = []

    def leaf(self, value: float) -> int:
        self._nodes.append((-1, float(value), 0, 0))
        return len(self._nodes) - 1

    def split(self, feature: int, limit: float, missing_below: bool, below: int, above: int) -> int:
        """`below` is for values up to and including `limit`."""
        feature, limit = int(feature), min(float(limit), LARGEST)
        self.limits.append((feature, limit))
        self._nodes.append((feature + self.width * bool(missing_below), limit, below, above))
        return len(self._nodes) - 1

    def add_tree(
        self,
        left: Sequence[int],
        right: Sequence[int],
        value: Callable[[int], float],
        test: Callable[[int], tuple[int, float, bool]],
    ) -> None:
        """From arrays by node, whose root is 0 and whose leaves have no `left` above 0."""
        order = [0]
        for node in order:
            order += (left[node], right[node]) if left[node] > 0 else ()
        made: dict[int, int] = {}
        for node in reversed(order):
            if left[node] > 0:
                made[node] = self.split(*test(node), made[left[node]], made[right[node]])
            else:
                made[node] = self.leaf(value(node))
        self.roots.append(made[0])

    def reading(
        self, start: float, link: str, predict: Callable[[Any], Any], takes_missing: bool = True
    ) -> Reading:
        columns: list[list[Any]] = [[node[i] for node in self._nodes] for i in range(4)]
        margin = forest_margin(float(start), self.roots, *columns)
        return Reading(self.width, margin, link, takes_missing, predict, self.limits)
