"""Reads XGBoost's trees, from a Booster or an estimator."""

import json
import math
from typing import Any

from .forest import Forest, Reading, Unsupported, limit_after_rounding, to_float32
from .from_sklearn import scores_of

_LINKS = {
    **dict.fromkeys(["binary:logistic", "reg:logistic"], "logistic"),
    **dict.fromkeys(["count:poisson", "reg:gamma", "reg:tweedie"], "exp"),
}


def read(model: Any) -> Reading:
    is_estimator = hasattr(model, "get_booster")
    if is_estimator and not model.__sklearn_is_fitted__():
        raise Unsupported("it has not been fitted")
    if is_estimator and model.missing == model.missing:
        raise Unsupported(f"it takes {model.missing} for a missing value")
    booster = model.get_booster() if is_estimator else model
    predict = scores_of(model) if is_estimator else booster.inplace_predict
    if is_estimator and booster.attr("best_iteration") is not None:
        booster = booster[: booster.best_iteration + 1]
    learner = json.loads(booster.save_raw("json"))["learner"]
    settings, objective = learner["learner_model_param"], learner["objective"]["name"]
    if (kind := learner["gradient_booster"]["name"]) != "gbtree":
        raise Unsupported(f"its booster is {kind}, not gbtree")
    if int(settings["num_class"]) > 1 or int(settings.get("num_target", 1)) > 1:
        raise Unsupported("it has several classes or outputs")
    forest = Forest(int(settings["num_feature"]))
    for tree in learner["gradient_booster"]["model"]["trees"]:
        _add_tree(forest, tree)
    link, start = _LINKS.get(objective, ""), to_float32(float(settings["base_score"].strip("[]")))
    if link:
        start = math.log(start / (1 - start) if link == "logistic" else start)
    return forest.reading(start, link, predict)


def _add_tree(forest: Forest, tree: dict[str, Any]) -> None:
    if any(tree["split_type"]):
        raise Unsupported("it has categorical features")
    numbers = list(map(to_float32, tree["split_conditions"]))
    features, missing = tree["split_indices"], tree["default_left"]
    forest.add_tree(
        tree["left_children"],
        tree["right_children"],
        numbers.__getitem__,
        lambda n: (features[n], limit_after_rounding(numbers[n], strict=True), missing[n]),
    )
