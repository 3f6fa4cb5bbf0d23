"""Reads LightGBM's trees, from a Booster or an estimator."""

import math
from collections import defaultdict
from typing import Any

from .forest import Cuts, Forest, Reading, Unsupported, to_float32
from .from_sklearn import scores_of

_LINKS = {
    **dict.fromkeys(["binary", "cross_entropy"], "logistic"),
    **dict.fromkeys(["poisson", "gamma", "tweedie"], "exp"),
}
_ZERO = to_float32(1e-35)  # LightGBM takes anything up to this size for zero.
_LEAST_BITS = 20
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
    forest = Forest(dump["max_feature_idx"] + 1, Cuts.BETWEEN_DOUBLES)
    forest.roots += [_add(forest, tree["tree_structure"], factor) for tree in dump["tree_info"]]
    reading = forest.reading(0.0, _LINKS.get(objective, ""), predict)
    reading.rounds_integers = _has_rounded_integers(reading)
    return reading


def _has_rounded_integers(reading: Reading) -> bool:
    """LightGBM rounds an array of integers to 32-bit floats, which changes those over 2**24. Its
    splits then lie between such floats, and in no coarser steps, as those of whole days would."""
    doubled: dict[int, set[float]] = defaultdict(set)
    for feature, cut in reading.cuts:
        if _ZERO * 2 < abs(cut) < 1e30:
            doubled[feature].add(2 * math.nextafter(cut, -math.inf))  # It adds a last bit.
    if any(twice % 1 for cuts in doubled.values() for twice in cuts):
        return False
    bits = 0.0  # Of evidence.
    for cuts in doubled.values():
        by_step = defaultdict(list)
        for twice in sorted(cuts, key=abs):
            by_step[math.copysign(math.ulp(twice) * 2**28, twice)].append(int(twice))
        # The first split past a power of two may have a value from before it, with shorter steps.
        steps = {c: abs(step) for step, all_ in by_step.items() for c in all_[1:] if abs(step) > 1}
        if any(twice % step for twice, step in steps.items()):
            return False
        if len(steps) > 2 and math.gcd(*(c - min(steps) for c in steps)) <= 4 * max(steps.values()):
            bits += sum(map(math.log2, steps.values()))
    return bits >= _LEAST_BITS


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
