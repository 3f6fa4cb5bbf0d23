"""The models that score each row by itself, to the last bit (frontend/hooks/scoring.h).

Those that multiply matrices are not among them: BLAS treats a row by its place in the matrix.
"""

import io
import pickle
from typing import Any

from .listed_calls import helper, np
from .values import Pickler

TREES = """DecisionTreeClassifier DecisionTreeRegressor ExtraTreesClassifier ExtraTreesRegressor
    GradientBoostingClassifier GradientBoostingRegressor HistGradientBoostingClassifier
    HistGradientBoostingRegressor IsolationForest RandomForestClassifier RandomForestRegressor
    Booster LGBMClassifier LGBMRanker LGBMRegressor XGBClassifier XGBRegressor""".split()
ITEM_BY_ITEM = """Binarizer MaxAbsScaler MinMaxScaler OneHotEncoder OrdinalEncoder RobustScaler
    SimpleImputer StandardScaler""".split()
ROWS_IN_PART = 8192


class PartPickler(Pickler):
    @staticmethod
    def layout_recipe(array: Any) -> Any:
        """No score of these models depends on it."""
        return None if array.flags.forc else (np.asarray, (array.copy("K"),))


def pickled_part(part: Any) -> bytes:
    PartPickler(file := io.BytesIO(), 5).dump(part)
    return file.getvalue()


def goes_by_rows(model: Any, names: list[str]) -> bool:
    name = type(model).__name__
    if model is None or type(model) is str:  # "passthrough" and "drop".
        return True
    if not type(model).__module__.startswith(("lightgbm.", "sklearn.", "xgboost.sklearn")):
        return False
    if name == "Pipeline":
        *first, last = (step for _, step in model.steps)
        return all(goes_by_rows(step, ITEM_BY_ITEM) for step in first) and goes_by_rows(last, names)
    if name == "ColumnTransformer":
        return all(goes_by_rows(step, ITEM_BY_ITEM) for _, step, _ in model.transformers_)
    if name == "FunctionTransformer":
        return model.func is None
    is_plain = all(vars(model).get(option) is None for option in ("init", "booster"))
    return name in names and is_plain and vars(model).get("copy", True)


def parts_to_score(model: Any, rows: Any) -> list[bytes]:
    """Empty unless the model gives the same for the parts as for the whole."""
    is_table = type(rows).__name__ == "DataFrame" or type(rows) is np.ndarray and rows.ndim == 2
    if not is_table or not goes_by_rows(model, TREES):
        return []
    count = max(len(rows) // ROWS_IN_PART, 2)
    cuts = [len(rows) * number // count for number in range(count + 1)]
    items = getattr(rows, "iloc", rows)
    return [pickled_part(items[a:b]) for a, b in zip(cuts, cuts[1:])] if cuts[1] > 1 else []


@helper
def score_part(model: Any, method: str, part: bytes) -> bytes:
    return pickled_part(getattr(model, method)(pickle.loads(part)))


def join_scores(parts: list[bytes]) -> Any:
    scores = [pickle.loads(part) for part in parts]
    if type(scores[0]) is list:  # An array for each of the model's outputs.
        return [np.concatenate(output) for output in zip(*scores)]
    return np.concatenate(scores)
