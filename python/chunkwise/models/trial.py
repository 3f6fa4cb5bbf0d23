"""Compares a score with its library's on made-up rows and on the user's sample, so that an option
which no reader knows gives a refusal, and not other scores."""

import math
import random
from collections.abc import Callable
from typing import Any

from .forest import Reading, Unsupported
from .form import Form, Sample
from .from_sklearn import as_sparse
from .scoring import Scaler, Score

_ROWS = 300
_TOLERANCE = 1e-6
_MOST_WEIGHT = 12  # Probabilities were seen to miss by up to 8e-8 for each unit of it.


def try_made_up_rows(
    score: Score, predict: Callable[[Any], Any], reading: Reading, scalers: list[Scaler], form: Form
) -> None:
    import numpy

    inputs = _linear_inputs(reading) if reading.weights else _forest_inputs(reading)
    rows = numpy.array([_unscaled(row, scalers) for row in inputs])
    if form.rounded:
        rows = numpy.where(form.rounded, rows.astype("float32"), rows)
    rows = rows.astype("float32" if form.single else "float64")
    if form.sparse:
        rows[numpy.isnan(rows)] = 0
    theirs = predict(as_sparse(rows) if form.sparse else rows.copy())
    _compare(list(map(score, rows.tolist())), theirs, reading, "its scores")


def try_sample(
    score: Score, predict: Callable[[Any], Any], reading: Reading, sample: Sample
) -> None:
    theirs = sample.given_to(predict)
    _compare(list(map(score, sample.numbers)), theirs, reading, "its scores for the sample")


def _compare(ours: list[float], theirs: Any, reading: Reading, what: str) -> None:
    import numpy

    relative = 0 if reading.has_single_weights else 2e-7  # Large ones may differ in their last bit.
    if not numpy.allclose(ours, numpy.ravel(theirs), relative, _TOLERANCE):
        if reading.has_single_weights:
            raise Unsupported("its sums in 32 bits cannot be matched; fit it on float64")
        raise Unsupported(f"{what} are not those of its weights or trees alone")


def has_small_sums(reading: Reading, centres: list[float] | None) -> bool:
    """Whether a linear model of scaled features may add them in 32 bits in any order."""
    if centres is None or reading.link != "logistic":
        return False
    terms = [weight * math.hypot(1, centre) for weight, centre in zip(reading.weights, centres)]
    return math.hypot(reading.margin([0.0] * reading.width), *terms) <= _MOST_WEIGHT


def _unscaled(row: list[float], scalers: list[Scaler]) -> list[float]:
    for scaler in reversed(scalers):
        row = [(value - d) / c * b + a for value, (a, b, c, d) in zip(row, scaler)]
    return row


def _forest_inputs(reading: Reading) -> list[list[float]]:
    """On both sides of its splits."""
    rng = random.Random(0)
    choices = [[rng.gauss(0, 0.1) for _ in range(3)] for _ in range(reading.width)]
    for feature, limit in reading.limits:
        choices[feature] += [limit, math.nextafter(limit, math.inf)] if abs(limit) < 1e30 else []

    def draw(values: list[float]) -> float:
        return math.nan if reading.takes_missing and rng.random() < 0.05 else rng.choice(values)

    return [list(map(draw, choices)) for _ in range(_ROWS)]


def _linear_inputs(reading: Reading) -> list[list[float]]:
    """Their margins lie round zero, where one link differs most from another."""
    rng, weights = random.Random(0), reading.weights
    heaviest = max(range(reading.width), key=lambda feature: abs(weights[feature]))
    rows = [[rng.gauss(0, 1) / max(1, abs(w)) for w in weights] for _ in range(_ROWS)]
    for row in rows if reading.link and abs(weights[heaviest]) > 1e-20 else ():
        row[heaviest] += (rng.uniform(-3, 3) - reading.margin(row)) / weights[heaviest]
    return rows
