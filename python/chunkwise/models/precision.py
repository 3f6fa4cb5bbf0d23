"""Finds out whether a pipeline was trained on 32-bit floats. Its scalers then work in 32 bits, and
a value that lies on a split may go the other way than in 64.

Most scalers keep that type. A StandardScaler does not, but the splits behind it were placed on or
between its outputs, and their last bits tell the two kinds of arithmetic apart.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from .forest import Cuts, Reading, Unsupported, next_float32, to_float32
from .scoring import Scaler, scaled

_MOST_CUTS = 200  # Of each feature.
_LEAST_MISSES = 10  # By chance the cuts avoid as many about once in 20,000 times.


class Scaling:
    """What the scalers do to one feature, in either arithmetic."""

    def __init__(self, double: list[Scaler], single: list[Scaler], feature: int) -> None:
        self._steps = {False: [s[feature] for s in double], True: [s[feature] for s in single]}

    def forward(self, value: float, single: bool) -> float:
        for a, b, c, d in self._steps[single]:
            value = scaled(value, a, b, c, d, single)
        return value

    def back(self, value: float) -> float:
        for a, b, c, d in reversed(self._steps[False]):
            value = (value - d) / c * b + a
        return value


def is_single(steps: list[Any], reading: Reading, scalings: list[Scaling]) -> bool:
    for step in steps:
        for name in "data_min_", "max_abs_", "center_":
            if (kept := getattr(step, name, None)) is not None:
                if kept.itemsize < 4:
                    raise Unsupported(f"it was trained on {kept.dtype}")
                return bool(kept.itemsize == 4)
    if not steps or not reading.cuts:
        return reading.has_single_weights
    if reading.cut_at is Cuts.BETWEEN_DOUBLES:
        short = [_is_short(cut) for _, cut in reading.cuts if 1e-30 < abs(cut) < 1e30]
        return sum(short) > 0.9 * len(short)
    by_feature = defaultdict(list)
    for feature, cut in dict.fromkeys(reading.cuts):
        if abs(cut) < 1e30:
            by_feature[feature].append(cut)
    features = [(scalings[feature], cuts[:_MOST_CUTS]) for feature, cuts in by_feature.items()]
    if votes := sum(_votes_of_round_values(*each) for each in features):
        return votes > 0
    return reading.cut_at is Cuts.ON_SINGLES and _are_all_outputs(features)


def _is_short(cut: float) -> bool:
    """Whether it has as few bits as the middle of two 32-bit floats. LightGBM adds a last one."""
    return any(math.frexp(c)[0] * 2**40 % 1 == 0 for c in (cut, math.nextafter(cut, -math.inf)))


def _votes_of_round_values(scaling: Scaling, cuts: list[float]) -> int:
    """How many more cuts are those of whole numbers or cents in 32 bits than in 64."""

    def pairs(cut: float, places: int) -> Iterator[tuple[float, float]]:
        twice = round(2 * scaling.back(cut) * 10**places)
        for gap in range(twice % 2, 5, 2):
            yield (twice - gap) // 2 / 10**places, (twice + gap) // 2 / 10**places

    def fits(cut: float, places: int, single: bool) -> bool:
        ends = ([to_float32(scaling.forward(v, single)) for v in p] for p in pairs(cut, places))
        return any(cut in (middle, to_float32(middle)) for middle in (sum(e) / 2 for e in ends))

    spread = abs(scaling.back(1) - scaling.back(0))
    for places in range(3):
        if spread * 10**places > 1e5:  # So fine a grid has a value for any cut.
            break
        single, double = (sum(fits(cut, places, s) for cut in cuts) for s in (True, False))
        if max(single, double) > len(cuts) / 2:
            return single - double
    return 0


def _are_all_outputs(features: list[tuple[Scaling, list[float]]]) -> bool:
    """Whether 32-bit arithmetic can give every cut, though it misses many of their neighbours."""

    def is_output(scaling: Scaling, wanted: float) -> bool:
        guess = scaling.back(wanted)
        reach = 1e-6 * (abs(guess) + abs(scaling.back(0)))
        low, high = guess - reach, guess + reach
        for _ in range(60):
            middle = (low + high) / 2
            low, high = (middle, high) if scaling.forward(middle, True) < wanted else (low, middle)
        return scaling.forward(high, True) == wanted

    # The outermost may only part missing values from the rest.
    inner = [(scaling, cut) for scaling, cuts in features for cut in sorted(cuts)[1:-1]]
    return all(is_output(*each) for each in inner) and (
        sum(not is_output(scaling, next_float32(cut, 1)) for scaling, cut in inner) >= _LEAST_MISSES
    )
