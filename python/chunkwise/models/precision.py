"""Finds out whether a pipeline was trained on 32-bit floats. Its scalers then work in 32 bits, and
a value that lies on a split may go the other way than in 64.

Most scalers keep that type. A StandardScaler does not, but the splits behind it were placed on or
between its outputs, and their last bits tell the two kinds of arithmetic apart. So may the
last bits of its own sums. Each sign gives True for 32 bits, False for 64, or None if it cannot say.
"""

import math
import operator
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from .forest import Cuts, Reading, Unsupported, next_float32, to_float32
from .scoring import Scaler, scaled

_MOST_CUTS = 200  # Of each feature.
_LEAST_MISSES = 10  # By chance the cuts avoid as many about once in 20,000 times.
_LEAST_VOTES = 2  # One cut may fit by chance.
_LEAST_CENTRAL_CUTS = 30
_CHANCE = 2e-7  # Twice this share of all sums are as near to a decimal fraction.


class Scaling:
    """What the scalers do to one feature, in either arithmetic."""

    def __init__(self, double: list[Scaler], single: list[Scaler], feature: int) -> None:
        self._steps = {
            False: [s[feature] for s in double],
            True: [s[feature] for s in single],
        }

    def forward(self, value: float, single: bool) -> float:
        for a, b, c, d in self._steps[single]:
            value = scaled(value, a, b, c, d, single)
        return value

    def back(self, value: float, single: bool = False) -> float:
        for a, b, c, d in reversed(self._steps[single]):
            value = (value - d) / c * b + a
        return value


def is_single(steps: list[Any], reading: Reading, scalings: list[Scaling]) -> bool | None:
    for step in steps:
        for name in "data_min_", "max_abs_", "center_":
            if (kept := getattr(step, name, None)) is not None:
                if kept.itemsize < 4:
                    raise Unsupported(f"it was trained on {kept.dtype}")
                return bool(kept.itemsize == 4)
    if not steps or reading.has_single_weights or not (reading.cuts or reading.weights):
        return reading.has_single_weights
    if _has_decimal_sums(steps[0]):
        return False
    if _has_half_cuts(reading):
        raise Unsupported("it was trained on float16")
    if reading.weights:
        found = False if reading.would_keep_single() else None
    else:
        found = _sign_of_cuts(reading, scalings)
    return False if found is None and _has_long_sums(steps[0]) else found


def _sign_of_cuts(reading: Reading, scalings: list[Scaling]) -> bool | None:
    if reading.cut_at is Cuts.AT_RANDOM:
        return None
    if reading.cut_at is Cuts.BETWEEN_DOUBLES:
        short = [_is_short(cut) for _, cut in reading.cuts if 1e-30 < abs(cut) < 1e30]
        return sum(short) > 0.9 * len(short)
    by_feature = defaultdict(list)
    for feature, cut in dict.fromkeys(reading.cuts):
        if abs(cut) < 1e30:
            by_feature[feature].append(cut)
    features = [(scalings[feature], cuts) for feature, cuts in by_feature.items()]
    votes = [_votes_of_round_values(scaling, cuts[:_MOST_CUTS]) for scaling, cuts in features]
    are_split = min(max(votes, default=0), -min(votes, default=0)) >= _LEAST_VOTES
    if abs(sum(votes)) >= _LEAST_VOTES and not are_split:
        return sum(votes) > 0
    if reading.cut_at is Cuts.ON_SINGLES:
        return _sign_of_outputs(features)
    signs = {_sign_of_central_cuts(*each) for each in features} - {None}
    return signs.pop() if len(signs) == 1 else None


def _has_half_cuts(reading: Reading) -> bool:
    cuts = {cut for _, cut in reading.cuts if 1e-30 < abs(cut) < 1e30}
    return len(cuts) >= 10 and sum(_is_short(cut, 15) for cut in cuts) > 0.9 * len(cuts)


def _is_short(cut: float, bits: int = 40) -> bool:
    """Whether it has as few bits as the middle of two short floats. LightGBM adds a last one."""
    return any(math.frexp(c)[0] * 2**bits % 1 == 0 for c in (cut, math.nextafter(cut, -math.inf)))


def _votes_of_round_values(scaling: Scaling, cuts: list[float]) -> int:
    """How many more cuts are those of whole numbers or cents in 32 bits than in 64."""

    def pairs(cut: float, places: int) -> Iterator[tuple[float, float]]:
        twice = round(2 * scaling.back(cut) * 10**places)
        for gap in range(twice % 2, 6, 2):
            yield (twice - gap) // 2 / 10**places, (twice + gap) // 2 / 10**places

    def fits(cut: float, places: int, stored: Callable[[float], float], single: bool) -> bool:
        ends = (
            [to_float32(scaling.forward(stored(v), single)) for v in p] for p in pairs(cut, places)
        )
        return any(cut in (middle, to_float32(middle)) for middle in (sum(e) / 2 for e in ends))

    # A frame that also has wider columns is scaled in 64 bits.
    ways: list[tuple[Callable[[float], float], bool]]
    ways = [(to_float32, True), (float, False), (to_float32, False)]
    spread = abs(scaling.back(1) - scaling.back(0))
    grids = [  # A finer one has a value for any cut.
        [[fits(cut, places, *way) for cut in cuts] for way in ways]
        for places in range(3)
        if spread * 10**places <= 1e5
    ]
    for single, *doubles in grids:
        double = max(doubles, key=sum)
        if max(sum(single), sum(double)) <= len(cuts) / 2:
            continue
        lead, unlike = sum(single) - sum(double), sum(map(operator.ne, single, double))
        # A cut between values far apart fits by chance. So one arithmetic alone must give every
        # cut, or lead by more than chance does.
        explaining = {way > 0 for grid in grids for way, fitting in enumerate(grid) if all(fitting)}
        is_clear = explaining == {lead < 0} or abs(lead) > 3 * math.sqrt(unlike)
        return lead if is_clear and abs(lead) > len(cuts) / 20 else 0
    return 0


def _sign_of_outputs(features: list[tuple[Scaling, list[float]]]) -> bool | None:
    """32-bit arithmetic must be able to give every cut, though it misses many other floats."""

    def is_output(scaling: Scaling, wanted: float, single: bool = True) -> bool:
        def output(value: float) -> float:
            return to_float32(scaling.forward(to_float32(value), single))

        guess = scaling.back(wanted)
        reach = 1e-6 * (abs(guess) + abs(scaling.back(0)))
        low, high = guess - reach, guess + reach
        for _ in range(60):
            middle = (low + high) / 2
            low, high = (middle, high) if output(middle) < wanted else (low, middle)
        return output(high) == wanted

    # The outermost may only part missing values from the rest.
    inner = [(each, cut) for each, cuts in features for cut in sorted(cuts[:_MOST_CUTS])[1:-1]]
    if not all(is_output(*each) for each in inner):
        return False
    misses = sum(not is_output(scaling, next_float32(cut, 1)) for scaling, cut in inner)
    if misses < _LEAST_MISSES or all(is_output(*each, single=False) for each in inner):
        return None
    return True


def _sign_of_central_cuts(scaling: Scaling, cuts: list[float]) -> bool | None:
    """Subtracting the mean leaves the values near it with few bits. A cut between two of them then
    leads back to a 32-bit float or the middle of two, but only by the mean that was subtracted.
    """
    centre = scaling.back(0)
    spread = abs(scaling.back(1) - centre)
    central = [cut for cut in cuts if 32 * abs(cut) * spread < abs(centre)]
    if len(central) < _LEAST_CENTRAL_CUTS or 2 * abs(centre) < spread:
        return None

    def miss(cut: float, single: bool) -> float:
        return abs(math.remainder(math.frexp(scaling.back(cut, single))[0] * 2**25, 1))

    if sum(miss(cut, True) < 0.1 for cut in central) < 0.35 * len(central):  # A fifth by chance.
        return False
    lead = sum(1 if miss(cut, True) < miss(cut, False) else -1 for cut in central)
    return lead > 0 if abs(lead) > 4 * math.sqrt(len(central)) else None


def _has_decimal_sums(step: Any) -> bool:
    """Whether a feature adds up to a number such as 1234.57, as 32-bit floats cannot."""
    import numpy

    if getattr(step, "mean_", None) is None:
        return False
    count = float(numpy.max(step.n_samples_seen_))
    for total in (step.mean_ * step.n_samples_seen_).tolist():
        for places in range(1, 5) if math.isfinite(total) else ():
            units = total * 10**places
            # The errors of 32-bit values may nearly cancel, but not down to those of 64 bits.
            noise = math.sqrt(count) * math.ulp(units)
            miss = max(abs(math.remainder(units, 1)), math.ulp(units))
            if miss <= min(noise, _CHANCE) and round(units) % 5**places != 0:
                return True
    return False


def _has_long_sums(step: Any) -> bool:
    """Whether most features' sums have lower bits than their smallest 32-bit value is likely to."""
    import numpy

    if getattr(step, "var_", None) is None:
        return False
    counts = numpy.broadcast_to(step.n_samples_seen_, step.mean_.shape)
    long = []
    for mean, variance, count in zip(step.mean_.tolist(), step.var_.tolist(), counts.tolist()):
        total, spread = mean * count, math.sqrt(variance)
        # Weights lengthen a sum. A skewed feature, such as a probability, may have tiny values.
        if count % 1 or not spread > 0 or 0.25 < abs(mean) / spread < 1.5:
            continue
        noise = 2 * math.ulp(total)
        smallest = max(math.hypot(mean, spread) / (16 * count), abs(mean) - 8 * spread)
        last_bit = math.ulp(smallest) * 2**29
        if last_bit > 4 * noise and abs(math.remainder(total, 1)) > noise:
            long.append(abs(math.remainder(total, last_bit)) > noise)
            if long[-1] and abs(mean) > 9 * spread:  # It has no small values at all.
                return True
    return sum(long) >= 2 and sum(long) > len(long) / 2
