"""Turns a trained model into a plain Python function, which a job can call.

  from_*.py     each reads one library's models
  forest.py     gathers their trees in one form
  precision.py  finds out whether the training data had 32 bits
  scoring.py    the function itself
  trial.py      compares it with the library
"""

import warnings
from typing import Any

from ..errors import Refused
from . import from_lightgbm, from_sklearn, from_xgboost
from .forest import Unsupported
from .precision import Scaling, is_single
from .scoring import Score, scorer
from .trial import try_out

_READERS = {
    "sklearn": from_sklearn.read,
    "xgboost": from_xgboost.read,
    "lightgbm": from_lightgbm.read,
}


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
            doubles = [from_sklearn.read_scaler(step) for step in before]
            singles = list(map(from_sklearn.in_32_bits, before, doubles))
            scalings = [Scaling(doubles, singles, feature) for feature in range(reading.width)]
            single = is_single(before, reading, scalings)
            if reading.has_single_weights and reading.link != "logistic" and not before:
                raise Unsupported("its sums in 32 bits cannot be matched; fit it on float64")
            scalers = singles if single else doubles
            score = scorer(
                reading.width, scalers, single, reading.takes_missing, reading.margin, reading.link
            )
            predict = reading.predict if trained is last else from_sklearn.scores_of(trained)
            try_out(score, predict, reading, scalings, single)
    except Unsupported as reason:
        raise Refused(f"the model {type(last).__name__} cannot be used, because {reason}") from None
    return score
