"""Reads XGBoost's trees, from a Booster or an estimator."""

import functools
import json
import math
from collections.abc import Sequence
from typing import Any

from .forest import Cuts, Forest, Reading, Unsupported, next_float32, to_float32
from .from_sklearn import scores_of

_LINKS = {
    **dict.fromkeys(["binary:logistic", "reg:logistic"], "logistic"),
    **dict.fromkeys(["count:poisson", "reg:gamma", "reg:tweedie"], "exp32"),
}


def read(model: Any) -> Reading:
    is_estimator = hasattr(model, "get_booster")
    if is_estimator and not model.__sklearn_is_fitted__():
        raise Unsupported("it has not been fitted")
    if is_estimator and model.missing == model.missing:
        raise Unsupported(f"it takes {model.missing} for a missing value")
    booster = model.get_booster() if is_estimator else model
    predict = scores_of(model) if is_estimator else booster.inplace_predict
    config = booster.save_config()
    if is_estimator and booster.attr("best_iteration") is not None:
        booster = booster[: booster.best_iteration + 1]
    learner = json.loads(booster.save_raw("json"))["learner"]
    settings, objective = learner["learner_model_param"], learner["objective"]["name"]
    if (kind := learner["gradient_booster"]["name"]) != "gbtree":
        raise Unsupported(f"its booster is {kind}, not gbtree")
    if int(settings["num_class"]) > 1 or int(settings.get("num_target", 1)) > 1:
        raise Unsupported("it has several classes or outputs")
    trees = learner["gradient_booster"]["model"]["trees"]
    is_exact = "grow_colmaker" in config or (
        '"tree_method":"auto"' in config and _look_exact(trees)
    )
    cut_at = Cuts.BETWEEN_SINGLES if is_exact else Cuts.ON_SINGLES
    forest = Forest(int(settings["num_feature"]), cut_at, strict=True)
    for tree in trees:
        _add_tree(forest, tree)
    link, start = _LINKS.get(objective, ""), to_float32(float(settings["base_score"].strip("[]")))
    if link == "logistic":
        start = -math.log(to_float32(to_float32(1 / start) - 1))
    elif link:
        start = math.log(start)
    reading = forest.reading(to_float32(start), link, predict, adds_singles=True)
    if not (booster.feature_names and booster.feature_types):  # A frame gives both.
        reading.sparse_places = functools.partial(_sparse_places, reading)
    return reading


def _look_exact(trees: list[dict[str, Any]]) -> bool:
    """A saved model does not keep its method. `exact` notes a leaf's weight before it is shrunk,
    and sends missing values left unless it has met some."""
    nodes = [
        (tree, node, left) for tree in trees for node, left in enumerate(tree["left_children"])
    ]
    splits = [tree["default_left"][node] for tree, node, left in nodes if left > 0]
    return all(splits) or (
        any(splits)
        and any(
            tree["base_weights"][node] != tree["split_conditions"][node]
            for tree, node, left in nodes
            if left < 0 < node
        )
    )


def _cuts_of_a_flag(one: float) -> tuple[set[float], set[float]]:
    """Those that part `one`, however a scaler rounds it, from missing values and from zeros."""
    single = to_float32(one)
    # A MaxAbsScaler makes a 1 of any weight.
    ones = next_float32(single, -1), single, next_float32(single, 1), 1.0
    beyond = {
        to_float32(each + side * to_float32(each + to_float32(gap)))
        for each in ones
        for side, gap in ((1, 1e-5), (1, 1e-6), (-1, 1e-6))
    }
    return beyond, {0, *ones, *(each / 2 for each in ones)}


def _sparse_places(reading: Reading, ones: Sequence[float]) -> list[int]:
    """Features whose only split parts missing values from ones, as a sparse one-hot column's does.
    A dense flag may matter only when it is missing, but others would have been split above their
    zeros. Among other splits, one at 1 may as well lie above a half."""
    beyond_one, above_zero = zip(*map(functools.cache(_cuts_of_a_flag), ones))
    others = {(feature, cut) for feature, cut in reading.cuts if cut not in beyond_one[feature]}
    places = {feature for feature, _ in reading.cuts} - {feature for feature, _ in others}
    at_zero = {feature for feature, cut in others if cut in above_zero[feature]}
    flags = at_zero - {feature for feature, cut in others if cut not in above_zero[feature]}
    numbers = len({feature for feature, _ in others})
    # scikit-learn makes a matrix sparse if less than about a third of it is filled.
    may_be_dense = bool(at_zero) or (numbers > 0 and 3 * (numbers + 1) >= reading.width)
    return sorted(places) if len(places) > 1 + may_be_dense + 8 * len(flags) else []


def _add_tree(forest: Forest, tree: dict[str, Any]) -> None:
    if any(tree["split_type"]):
        raise Unsupported("it has categorical features")
    numbers = list(map(to_float32, tree["split_conditions"]))
    features, missing = tree["split_indices"], tree["default_left"]
    forest.add_tree(
        tree["left_children"],
        tree["right_children"],
        numbers.__getitem__,
        lambda n: (features[n], numbers[n], missing[n]),
    )
