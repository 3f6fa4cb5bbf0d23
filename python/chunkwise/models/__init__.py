"""Turns a trained model into a plain Python function, which a job can call.

  from_*.py   each reads one library's models
  forest.py   gathers their trees in one form
  scoring.py  the function itself
"""

import math
import random
import warnings
from typing import Any

from ..errors import Refused
from . import from_lightgbm, from_sklearn, from_xgboost
from .forest import Reading, Unsupported
from .scoring import Score, scorer

_READERS = {
    "sklearn": from_sklearn.read,
    "xgboost": from_xgboost.read,
    "lightgbm": from_lightgbm.read,
}
_TRIAL_ROWS = 200
_TRIAL_TOLERANCE = 1e-5  # XGBoost adds in 32 bits.


def model(trained: Any) -> Score:
    """`score([x1, x2, ...])` is the positive class's probability for a binary classifier, or a
    regressor's prediction. None and NaN are missing values."""
    steps = [step for _, step in getattr(trained, "steps", [("", trained)])]
    *before, last = (step for step in steps if step not in (None, "passthrough"))
    try:
        with warnings.catch_warnings(action="ignore"):  # About rows without feature names.
            read = _READERS.get(type(last).__module__.partition(".")[0])
            if read is None:
                raise Unsupported(f"it is not one of {', '.join(_READERS)}")
            reading = read(last)
            scalers = list(map(from_sklearn.read_scaler, before))
            _try_out(reading)
    except Unsupported as reason:
        raise Refused(f"the model {type(last).__name__} cannot be used, because {reason}") from None
    return scorer(reading.width, scalers, reading.takes_missing, reading.margin, reading.link)


def _try_out(reading: Reading) -> None:
    """So that an option which no reader knows gives a refusal, and not other scores."""
    import numpy

    rng = random.Random(0)
    choices = [[rng.gauss(0, 0.1) for _ in range(3)] for _ in range(reading.width)]
    for feature, limit in reading.limits:
        choices[feature] += [limit, math.nextafter(limit, math.inf)] if abs(limit) < 1e38 else []

    def draw(values: list[float]) -> float:
        return math.nan if reading.takes_missing and rng.random() < 0.05 else rng.choice(values)

    rows = [list(map(draw, choices)) for _ in range(_TRIAL_ROWS)]
    score = scorer(reading.width, [], reading.takes_missing, reading.margin, reading.link)
    theirs = numpy.ravel(reading.predict(numpy.array(rows)))
    error = abs(theirs - numpy.array(list(map(score, rows)))).max()
    if not error <= _TRIAL_TOLERANCE * max(1, abs(theirs).max()):
        raise Unsupported("its scores are not those of its weights or trees alone")
