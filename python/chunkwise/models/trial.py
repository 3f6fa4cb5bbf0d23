"""Compares a score with its library's on made-up rows, so that an option which no reader knows
gives a refusal, and not other scores."""

import math
import random
from collections.abc import Callable
from typing import Any

from .forest import Reading, Unsupported
from .precision import Scaling
from .scoring import Score

_ROWS = 300
_TOLERANCE = 1e-6
_MOST_WEIGHT = 12  # Probabilities were seen to miss by up to 8e-8 for each unit of it.


def try_out(
    score: Score,
    predict: Callable[[Any], Any],
    reading: Reading,
    scalings: list[Scaling],
    single: bool,
) -> None:
    import numpy

    rows = numpy.array(_rows(reading, scalings), "float32" if single else "float64")
    theirs, ours = numpy.ravel(predict(rows.copy())), list(map(score, rows.tolist()))
    # Large numbers may differ in their last bit.
    if not numpy.allclose(ours, theirs, 0 if reading.has_single_weights else 2e-7, _TOLERANCE):
        if reading.has_single_weights:
            raise Unsupported("its sums in 32 bits cannot be matched; fit it on float64")
        raise Unsupported("its scores are not those of its weights or trees alone")


def are_alike(
    one: Score, other: Score, reading: Reading, scalings: list[Scaling], centres: list[float] | None
) -> bool:
    """Never for trees, where the least difference may pick another branch, or for a regressor,
    whose error grows with its features."""
    if not reading.weights or reading.link != "logistic" or centres is None:
        return False
    rows = _unscaled(_linear_inputs(reading, centres), scalings)
    return all(abs(one(row) - other(row)) < _TOLERANCE / 2 for row in rows)


def has_small_sums(reading: Reading, centres: list[float] | None) -> bool:
    """Whether a linear model of scaled features may add them in 32 bits in any order."""
    if centres is None or reading.link != "logistic":
        return False
    terms = [weight * math.hypot(1, centre) for weight, centre in zip(reading.weights, centres)]
    return math.hypot(reading.margin([0.0] * reading.width), *terms) <= _MOST_WEIGHT


def _rows(reading: Reading, scalings: list[Scaling]) -> list[list[float]]:
    if reading.weights:
        return _unscaled(_linear_inputs(reading, [0.0] * reading.width), scalings)
    return _unscaled(_forest_inputs(reading), scalings)


def _unscaled(inputs: list[list[float]], scalings: list[Scaling]) -> list[list[float]]:
    return [[scaling.back(value) for scaling, value in zip(scalings, row)] for row in inputs]


def _forest_inputs(reading: Reading) -> list[list[float]]:
    """On both sides of its splits."""
    rng = random.Random(0)
    choices = [[rng.gauss(0, 0.1) for _ in range(3)] for _ in range(reading.width)]
    for feature, limit in reading.limits:
        choices[feature] += [limit, math.nextafter(limit, math.inf)] if abs(limit) < 1e30 else []

    def draw(values: list[float]) -> float:
        return math.nan if reading.takes_missing and rng.random() < 0.05 else rng.choice(values)

    return [list(map(draw, choices)) for _ in range(_ROWS)]


def _linear_inputs(reading: Reading, centres: list[float]) -> list[list[float]]:
    """Their margins lie round zero, where one link differs most from another."""
    rng, weights = random.Random(0), reading.weights
    heaviest = max(range(reading.width), key=lambda feature: abs(weights[feature]))
    rows = [
        [c + rng.gauss(0, 1) / max(1, abs(w)) for w, c in zip(weights, centres)]
        for _ in range(_ROWS)
    ]
    for row in rows if reading.link and abs(weights[heaviest]) > 1e-20 else ():
        row[heaviest] += (rng.uniform(-3, 3) - reading.margin(row)) / weights[heaviest]
    return rows
