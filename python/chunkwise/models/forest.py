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
    link: str  # "logistic", "exp", "exp32" or "".
    takes_missing: bool
    predict: Callable[[Any], Any]  # The library's own scores for an array of rows.
    limits: Sequence[tuple[int, float]] = ()  # Each split's feature and number.
    rounds_features: bool = False  # To 32 bits, whatever their type.
    rounds_objects: bool = False  # Likewise, in an array of Python objects.
    weights: Sequence[float] = ()  # Of a linear model.
    has_single_weights: bool = False
    zero_matters: bool = False  # Whether a zero that a sparse matrix leaves out scores otherwise.
    integer_matters: bool = False  # Whether a number scores otherwise in an array of integers.


class Unsupported(Exception):
    """Its message completes "the model cannot be used, because ..."."""


def to_float32(number: float) -> float:
    try:
        return float(struct.unpack("f", struct.pack("f", number))[0])
    except OverflowError:
        return math.copysign(math.inf, number)


def next_float32(single: float, step: int) -> float:
    """`step` is 1 or -1."""
    if single == 0:
        return step * 2.0**-149
    (bits,) = struct.unpack("I", struct.pack("f", single))
    return float(struct.unpack("f", struct.pack("I", bits + (step if single > 0 else -step)))[0])


def limit_after_rounding(limit: float, strict: bool = False) -> float:
    """The greatest float that is at most `limit`, or below it, once rounded to 32 bits."""
    single = to_float32(limit)
    if single > limit or (strict and single == limit):
        single = next_float32(single, -1)
    if math.isinf(single):
        return single
    middle = (single + next_float32(single, 1)) / 2
    return middle if to_float32(middle) == single else math.nextafter(middle, -math.inf)


class Forest:
    def __init__(self, width: int, rounds_features: bool, strict: bool = False) -> None:
        """If `strict`, a value on a cut is above it."""
        self.width = width
        self._strict = strict
        self._rounds_features = rounds_features
        self.roots: list[int] = []
        self.limits: list[tuple[int, float]] = []
        self._nodes: list[tuple[int, float, int, int]] = []

    def leaf(self, value: float) -> int:
        self._nodes.append((-1, float(value), 0, 0))
        return len(self._nodes) - 1

    def split(self, feature: int, cut: float, missing_below: bool, below: int, above: int) -> int:
        """`below` is for the values that the library finds to be below `cut`."""
        feature, limit = int(feature), float(cut)
        if self._rounds_features:
            limit = limit_after_rounding(limit, self._strict)
        limit = min(limit, LARGEST)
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

    def tells_zero_from_missing(self) -> bool:
        splits = (node for node in self._nodes if node[0] >= 0)
        return any((0 <= limit) != (source >= self.width) for source, limit, _, _ in splits)

    def reading(
        self,
        start: float,
        link: str,
        predict: Callable[[Any], Any],
        takes_missing: bool = True,
        adds_singles: bool = False,
    ) -> Reading:
        columns: list[list[Any]] = [[node[i] for node in self._nodes] for i in range(4)]
        margin = forest_margin(float(start), adds_singles, self.roots, *columns)
        splits = self.limits, self._rounds_features
        return Reading(self.width, margin, link, takes_missing, predict, *splits)
