"""Reads scikit-learn's scalers, linear models, forests and boosted trees."""

import importlib
from collections.abc import Callable
from typing import Any

from .forest import Forest, Reading, Unsupported, to_float32
from .scoring import Scaler, linear_margin, scaled

_FORESTS = "RandomForest", "ExtraTrees", "DecisionTree", "ExtraTree"


def read_scaler(step: Any) -> Scaler:
    name, width = type(step).__name__, getattr(step, "n_features_in_", 0)

    def numbers(attribute: str, default: float, used: bool = True) -> list[float]:
        found = getattr(step, attribute, None) if used else None
        return [default] * width if found is None else list(map(float, found))

    if not width and name.endswith("Scaler"):
        raise Unsupported(f"its step {name} has not been fitted")
    zeros, ones = [0.0] * width, [1.0] * width
    if name == "MinMaxScaler" and not step.clip:
        return tuple(zip(zeros, ones, numbers("scale_", 1.0), numbers("min_", 0.0)))
    if name == "StandardScaler":
        centres = numbers("mean_", 0.0, step.with_mean)
    elif name in ("RobustScaler", "MaxAbsScaler") and not getattr(step, "clip", False):
        centres = numbers("center_", 0.0)
    else:
        raise Unsupported(f"its step {name} is not a plain scaler")
    return tuple(zip(centres, numbers("scale_", 1.0), ones, zeros))


def type_kept_by(step: Any) -> str | None:
    """That of a scaler's training rows, if it keeps one of their values."""
    kept = (getattr(step, name, None) for name in ("data_min_", "max_abs_", "center_"))
    return next((str(each.dtype.name) for each in kept if each is not None), None)


def takes_sparse(step: Any) -> bool:
    """A scaler that would move zeros does not."""
    centres = getattr(step, "with_mean", False) or getattr(step, "with_centering", False)
    return not centres and type(step).__name__ != "MinMaxScaler"


def for_sparse_rows(step: Any, scaler: Scaler) -> Scaler:
    """Those are multiplied by the inverse of the scale, which has the scale's type."""
    if step.scale_ is None:
        return scaler
    return tuple((0.0, 1.0, inverse, 0.0) for inverse in (1 / step.scale_).tolist())


def in_32_bits(step: Any, scaler: Scaler, sparse: bool) -> Scaler:
    """Some scalers, in some releases, round their own numbers before they work on 32-bit floats."""
    import numpy

    # Its own numbers may be so near to 32-bit ones that few rows would show it.
    rows = numpy.random.default_rng(0).normal(1, 3, (50, 20)).astype("float32")
    clone = importlib.import_module("sklearn.base").clone
    copy = clone(step).fit(rows.astype(getattr(step.scale_, "dtype", "float64")))
    numbers = for_sparse_rows(copy, read_scaler(copy)) if sparse else read_scaler(copy)
    ours = [[scaled(v, *each, True) for v, each in zip(row, numbers)] for row in rows.tolist()]
    theirs = copy.transform(as_sparse(rows)).toarray() if sparse else copy.transform(rows)
    if numpy.array_equal(theirs, ours):
        return scaler
    return tuple(
        (to_float32(a), to_float32(b), to_float32(c), to_float32(d)) for a, b, c, d in scaler
    )


def as_sparse(rows: Any) -> Any:
    return importlib.import_module("scipy.sparse").csr_matrix(rows)


def centres_of(step: Any) -> list[float] | None:
    """What a scaler's outputs lie within a few units of. None if it does not show."""
    name, width = type(step).__name__, step.n_features_in_
    if step.scale_ is None or (name == "RobustScaler" and not step.with_centering):
        return None
    if name == "StandardScaler" and not step.with_mean:
        return list(map(float, step.mean_ / step.scale_))
    low, high = getattr(step, "feature_range", (0, 1))
    return [float(max(-low, high) - 1)] * int(width)


def scores_of(estimator: Any) -> Callable[[Any], Any]:
    """For any estimator with scikit-learn's interface."""
    if not hasattr(estimator, "classes_"):
        return lambda rows: estimator.predict(rows)
    if len(estimator.classes_) != 2:
        raise Unsupported(f"it has {len(estimator.classes_)} classes, not two")
    if not hasattr(estimator, "predict_proba"):
        raise Unsupported("it gives no probabilities")
    return lambda rows: estimator.predict_proba(rows)[:, 1]


def read(estimator: Any) -> Reading:
    name = type(estimator).__name__.removesuffix("Classifier").removesuffix("Regressor")
    is_linear = type(estimator).__module__.startswith("sklearn.linear_model")
    if not is_linear and name not in (*_FORESTS, "GradientBoosting", "HistGradientBoosting"):
        raise Unsupported("it is not a linear model, a forest or boosted trees")
    if not hasattr(estimator, "n_features_in_"):
        raise Unsupported("it has not been fitted")
    if getattr(estimator, "n_outputs_", 1) != 1:
        raise Unsupported("it has several outputs")
    predict = scores_of(estimator)
    if is_linear:
        return _read_linear(estimator, predict)
    if name == "HistGradientBoosting":
        return _read_histogram_trees(estimator, predict)
    forest = Forest(estimator.n_features_in_, rounds_features=True)
    takes_missing = _takes_missing(estimator, predict)
    if name == "GradientBoosting":
        if estimator.init not in (None, "zero"):
            raise Unsupported("it starts from another model")
        factor = 2 if estimator.loss == "exponential" else 1
        for (tree,) in estimator.estimators_:
            _add_tree(
                forest, tree.tree_, tree.tree_.value[:, 0, 0] * estimator.learning_rate * factor
            )
        start = estimator._raw_predict_init([[0.0] * forest.width]).item() * factor
        return forest.reading(start, _link_of(estimator), predict, takes_missing)
    trees = [tree.tree_ for tree in getattr(estimator, "estimators_", [estimator])]
    for tree in trees:
        values = tree.value[:, 0, -1]
        if hasattr(estimator, "classes_"):
            values = values / tree.value[:, 0].sum(axis=1)
        _add_tree(forest, tree, values / len(trees))
    return forest.reading(0.0, "", predict, takes_missing)


def _takes_missing(estimator: Any, predict: Callable[[Any], Any]) -> bool:
    try:
        predict([[float("nan")] * estimator.n_features_in_])
    except ValueError:
        return False
    return True


def _link_of(estimator: Any) -> str:
    if hasattr(estimator, "classes_"):
        return "logistic"
    loss = getattr(estimator, "_base_loss", None) or getattr(estimator, "_loss", None)
    return "exp" if type(getattr(loss, "link", None)).__name__ == "LogLink" else ""


def _read_linear(estimator: Any, predict: Callable[[Any], Any]) -> Reading:
    import numpy

    weights = numpy.ravel(getattr(estimator, "coef_", ())).tolist()
    if len(weights) != estimator.n_features_in_:
        raise Unsupported("it does not have one weight for each feature")
    margin = linear_margin(weights, float(numpy.ravel(estimator.intercept_)[0]))
    return Reading(
        len(weights),
        margin,
        _link_of(estimator),
        False,
        predict,
        weights=weights,
        has_single_weights=estimator.coef_.itemsize < 8,
    )


def _add_tree(forest: Forest, tree: Any, values: Any) -> None:
    features, limits = tree.feature.tolist(), tree.threshold.tolist()
    missing = list(getattr(tree, "missing_go_to_left", [False] * len(features)))
    forest.add_tree(
        tree.children_left.tolist(),
        tree.children_right.tolist(),
        values.__getitem__,
        lambda node: (features[node], limits[node], missing[node]),
    )


def _read_histogram_trees(estimator: Any, predict: Callable[[Any], Any]) -> Reading:
    if estimator.is_categorical_ is not None:
        raise Unsupported("it has categorical features")
    forest = Forest(estimator.n_features_in_, rounds_features=False)
    for (tree,) in estimator._predictors:
        nodes = tree.nodes
        tests = nodes[["feature_idx", "num_threshold", "missing_go_to_left"]].tolist()
        left, right = nodes["left"].tolist(), nodes["right"].tolist()
        forest.add_tree(left, right, nodes["value"].__getitem__, tests.__getitem__)
    return forest.reading(estimator._baseline_prediction.item(), _link_of(estimator), predict)
