"""Turns a trained model into a plain Python function, which a job can call.

  from_*.py     each reads one library's models
  forest.py     gathers their trees in one form
  precision.py  finds out whether the training data had 32 bits
  scoring.py    the function itself
  trial.py      compares it with the library
"""

import warnings
from typing import Any

from ..errors import InvalidInput, Refused
from . import from_lightgbm, from_sklearn, from_xgboost
from .forest import Cuts, Unsupported
from .precision import Scaling, is_single
from .scoring import Score, in_either_type, rounding_integers, scorer, without_zeros
from .trial import are_alike, has_small_sums, try_out

_READERS = {
    "sklearn": from_sklearn.read,
    "xgboost": from_xgboost.read,
    "lightgbm": from_lightgbm.read,
}


def model(trained: Any, dtype: str | None = None) -> Score:
    """`score([x1, x2, ...])` is the positive class's probability for a binary classifier, or a
    regressor's prediction. None and NaN are missing values. `dtype` is that of the rows which a
    pipeline's scalers get, for a pipeline that does not show it."""
    if dtype not in (None, "float32", "float64"):
        raise InvalidInput(f'dtype must be "float32" or "float64", not {dtype!r}')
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
            single = dtype == "float32" if dtype else is_single(before, reading, scalings)
            centres = from_sklearn.centres_of(before[-1]) if before else None
            if single and reading.has_single_weights and not has_small_sums(reading, centres):
                raise Unsupported("its sums in 32 bits cannot be matched; fit it on float64")
            rest = reading.takes_missing, reading.margin, reading.link
            in_32 = scorer(reading.width, singles, True, *rest)
            score = in_32 if single else scorer(reading.width, doubles, False, *rest)
            predict = reading.predict if trained is last else from_sklearn.scores_of(trained)
            try_out(score, predict, reading, scalings, bool(single))
            if single is None and not are_alike(score, in_32, reading, scalings, centres):
                # Cuts on the training values themselves part the two types on any such row.
                score = in_either_type(score, in_32, reading.cut_at is not Cuts.ON_SINGLES)
            if reading.rounds_integers and not before:
                score = rounding_integers(score)
            keeps_zeros = not any(each.forward(0.0, False) for each in scalings)
            ones = [each.forward(1.0, False) for each in scalings]
            if keeps_zeros and (places := reading.sparse_places(ones)):
                score = without_zeros(score, places)
    except Unsupported as reason:
        raise Refused(f"the model {type(last).__name__} cannot be used, because {reason}") from None
    return score
