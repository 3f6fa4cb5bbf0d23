"""Reads LightGBM's trees, from a Booster or an estimator."""

import math
from typing import Any

from .forest import Forest, Reading, Unsupported, to_float32
from .from_sklearn import scores_of

_LINKS = {
    **dict.fromkeys(["binary", "cross_entropy"], "logistic"),
    **dict.fromkeys(["poisson", "gamma", "tweedie"], "exp"),
}
_ZERO = to_float32(1e-35)  # LightGBM takes anything up to this size for zero.
_BELOW_ZERO = math.nextafter(-_ZERO, -math.inf)


def read(model: Any) -> Reading:
    is_estimator = hasattr(model, "get_params")
    if is_estimator and not model.__sklearn_is_fitted__():
        raise Unsupported("it has not been fitted")
    predict = scores_of(model) if is_estimator else model.predict
    dump = (model.booster_ if is_estimator else model).dump_model()
    if dump["num_class"] > 1:
        raise Unsupported(f"it has {dump['num_class']} classes, not two")
    if dump.get("pandas_categorical"):  # It splits on their codes, even if they are ordered.
        raise Unsupported("it has categorical features")
    objective, *options = dump.get("objective", "custom").split()
    factor = math.prod(float(o.partition(":")[2]) for o in options if o.startswith("sigmoid:"))
    factor /= len(dump["tree_info"]) if dump["average_output"] else 1
    forest = Forest(dump["max_feature_idx"] + 1, rounds_features=False)
    forest.roots += [_add(forest, tree["tree_structure"], factor) for tree in dump["tree_info"]]
    reading = forest.reading(0.0, _LINKS.get(objective, ""), predict)
    reading.rounds_objects = not is_estimator  # An estimator makes float64 of them first.
    reading.integer_matters = any(_moves_an_integer(limit) for _, limit in reading.limits)
    return reading


def _moves_an_integer(limit: float) -> bool:
    """Whether rounding to 32 bits takes one across `limit`. If any, it takes one of the nearest."""
    if abs(limit) > 2**64:
        return False
    below = math.floor(limit)
    return to_float32(below) > limit or to_float32(below + 1) <= limit


def _add(forest: Forest, node: dict[str, Any], factor: float) -> int:
    if "leaf_const" in node:
        raise Unsupported("its leaves are linear models")
    if "leaf_value" in node:
        return forest.leaf(node["leaf_value"] * factor)
    if node["decision_type"] != "<=":
        raise Unsupported("it has categorical features")
    left, right = (_add(forest, node[side], factor) for side in ("left_child", "right_child"))
    feature, limit, default_left = node["split_feature"], node["threshold"], node["default_left"]
    if abs(limit) <= _ZERO:
        limit = _ZERO if limit >= 0 else _BELOW_ZERO
    limit = math.inf if limit >= 1e300 else limit  # That is how it writes infinity.
    missing_left = limit >= 0 if node["missing_type"] == "None" else default_left
    usual = forest.split(feature, limit, missing_left, left, right)
    if node["missing_type"] != "Zero":
        return usual
    from_zero = forest.split(feature, _ZERO, True, left if default_left else right, usual)
    return forest.split(feature, _BELOW_ZERO, False, usual, from_zero)
