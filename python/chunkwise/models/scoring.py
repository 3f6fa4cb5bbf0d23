"""A trained model as plain Python. It travels with the jobs that use it, like their own code."""

import math
import sys
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

from ..errors import Refused

Score = Callable[[Sequence[Any]], float]
Margin = Callable[[list[float]], float]
# For each feature: what is subtracted, what divides, what multiplies and what is added, in turn.
Scaler = tuple[tuple[float, float, float, float], ...]

LARGEST = 1.7976931348623157e308


def rounded(value: float) -> float:
    """To the 24 bits of a 32-bit float, by Veltkamp's splitting."""
    wide = value * 536870913.0
    return wide - (wide - value)


def scaled(value: float, a: float, b: float, c: float, d: float, single: bool) -> float:
    if single:
        return rounded(rounded(rounded(rounded(rounded(value) - a) / b) * c) + d)
    return (value - a) / b * c + d


def linear_margin(weights: list[float], intercept: float) -> Margin:
    def margin(x: list[float]) -> float:
        total = intercept
        for weight, value in zip(weights, x):
            total += weight * value
        return total

    return margin


def forest_margin(
    start: float,
    adds_singles: bool,
    roots: list[int],
    inputs: list[int],
    numbers: list[float],
    below: list[int],
    above: list[int],
) -> Margin:
    """A node whose input is -1 is a leaf, and its number is its value. Each feature gives two
    inputs: in the first a missing value is above every number, and in the second below."""

    def margin(x: list[float]) -> float:
        high = [LARGEST if value > LARGEST else value for value in x]
        row = high + [value if value == value else -math.inf for value in high]
        total = start
        for node in roots:
            while inputs[node] >= 0:
                node = below[node] if row[inputs[node]] <= numbers[node] else above[node]
            total += numbers[node]
            if adds_singles:
                total = rounded(total)
        return total

    return margin


def scorer(
    width: int, scalers: list[Scaler], single: bool, takes_missing: bool, margin: Margin, link: str
) -> Score:
    def score(features: Sequence[Any]) -> float:
        if len(features) != width:
            raise ValueError(f"the model takes {width} features, not {len(features)}")
        x = [math.nan if value is None else float(value) for value in features]
        if not takes_missing:
            for value in x:
                if value != value:
                    raise ValueError("a feature is missing, which this model does not allow")
        for scaler in scalers:
            x = [scaled(value, a, b, c, d, single) for value, (a, b, c, d) in zip(x, scaler)]
        z = margin(x)
        if link == "logistic":
            return 0.0 if z < -700.0 else 1.0 / (1.0 + math.exp(-z))
        if link == "exp32":
            return rounded(math.exp(z))
        return math.exp(z) if link == "exp" else z

    return score


def _refuse(what: str) -> NoReturn:
    """In a job the event ends it, whatever it catches. `what` completes "a job may not ..."."""
    sys.audit("chunkwise.refuse", what)
    raise Refused(f"a job may not {what}")


def in_either_type(double: Score, single: Score, trusts_doubles: bool) -> Score:
    """For a pipeline that does not show its type. If `trusts_doubles`, a row that no 32-bit floats
    stand for gets the library's score for those very numbers."""

    def score(features: Sequence[Any]) -> float:
        found = double(features)
        for value in features:
            if trusts_doubles and value is not None and _needs_64_bits(float(value)):
                return found
        if abs(found - single(features)) > 5e-7:
            _refuse(
                "score a row that depends on the type of the model's training data, which it "
                'does not show; pass dtype="float64" to chunkwise.model, or dtype="float32" if '
                "numpy.asarray(X) has that type"
            )
        return found

    return score


def _needs_64_bits(value: float) -> bool:
    """A short decimal may have been rounded to 32 bits for the training."""
    return abs(value) < 1e30 and rounded(value) != value and round(value, 6) != value


def rounding_integers(inner: Score) -> Score:
    """LightGBM rounds an array of integers to 32 bits, and takes one of floats as it is."""

    def score(features: Sequence[Any]) -> float:
        for value in features:
            if value is None or isinstance(value, float):
                return inner(features)
        return inner([rounded(float(value)) for value in features])

    return score


def without_zeros(inner: Score, places: list[int]) -> Score:
    """For a model that took the zeros of a sparse matrix for missing values."""

    def score(features: Sequence[Any]) -> float:
        found = inner(features)
        for place in places:
            if features[place] is not None and float(features[place]) == 0.0:
                _refuse(
                    f"score a zero at {place}, where the model only tells whether the feature is "
                    "missing, as XGBoost does after training on a sparse matrix; pass None for all "
                    "zeros that the matrix would leave out, or 1 for this zero if it was dense"
                )
        return found

    return score
