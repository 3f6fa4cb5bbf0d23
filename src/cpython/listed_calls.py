"""The module `_packages`: the functions that pieces may call, and the values that they may be sent.

Each function gives the same for the same arguments, and changes none of them. Pieces pass no
callback, and leave a record to the driver if a call raises.
"""

import functools
import inspect
import io
import pickle
import sys
import types
import warnings
from collections.abc import Iterable, Iterator
from typing import Any

FUNCTIONS = {
    "numpy": """all allclose amax amin any append arange argmax argmin argpartition argsort argwhere
        around array array_equal asarray ascontiguousarray atleast_1d atleast_2d average bincount
        bool_ clip column_stack concatenate convolve corrcoef correlate count_nonzero cov cross
        cumprod cumsum diag diff digitize dot ediff1d einsum expand_dims eye flatnonzero flip
        float16 float32 float64 fromiter full full_like gradient histogram hstack inner int16 int32
        int64 int8 interp intersect1d isclose isin lexsort linspace logspace max mean median min
        nan_to_num nanmax nanmean nanmedian nanmin nanpercentile nanquantile nanstd nansum nanvar
        nonzero ones ones_like outer pad partition percentile polyfit polyval prod ptp quantile
        ravel repeat reshape roll round searchsorted select setdiff1d sinc sort squeeze stack std
        str_ sum take tile trace transpose trapezoid uint16 uint32 uint64 uint8 union1d unique var
        vdot vstack where zeros zeros_like""",
    "numpy.fft": "fft ifft irfft rfft rfftfreq",
    "numpy.linalg": "cholesky det eigh eigvalsh inv lstsq norm pinv slogdet solve svd",
    "pandas": "Categorical DataFrame Index Series concat cut isna isnull notna notnull qcut",
    "scipy.spatial.distance": "cdist cityblock cosine euclidean jensenshannon mahalanobis pdist",
    "scipy.special": "comb factorial log_softmax logsumexp softmax",
    "scipy.stats": """chi2_contingency chisquare entropy fisher_exact gmean hmean iqr kendalltau
        ks_2samp kurtosis linregress mannwhitneyu median_abs_deviation mode pearsonr
        percentileofscore rankdata sem skew spearmanr trim_mean ttest_1samp ttest_ind variation
        wasserstein_distance zscore""",
    "xgboost": "DMatrix",
}
DISTRIBUTIONS = "beta binom chi2 expon f gamma geom lognorm nbinom norm pareto poisson t uniform"
OF_DISTRIBUTIONS = "cdf interval isf logcdf logpdf logpmf logsf mean median pdf pmf ppf sf std"
NUMBERS = "bool_ float16 float32 float64 int16 int32 int64 int8 str_ uint16 uint32 uint64 uint8"
WRITING_PARAMETERS = "copy", "inplace", "out", "overwrite_input"
# pandas' `agg` and `transform` call any method that a string names.
BY_NAME = """all any count cummax cummin cumprod cumsum diff first idxmax idxmin last max mean
    median min nunique prod rank sem size skew std sum var""".split()
# Their fitted models draw no random numbers and keep no notes as they score.
OF_SKLEARN = """_loss calibration cluster compose covariance decomposition._pca
    decomposition._truncated_svd discriminant_analysis dummy ensemble feature_selection impute._base
    impute._knn isotonic linear_model metrics mixture model_selection multiclass multioutput
    naive_bayes neighbors neural_network._multilayer_perceptron
    neural_network._stochastic_optimizers pipeline preprocessing svm tree utils"""
OTHER_HOMES = """builtins collections copyreg datetime decimal functools zoneinfo _loss lightgbm
    numpy pandas pyarrow scipy.sparse scipy.special scipy.stats xgboost"""
HOMES = (*(f"sklearn.{n}." for n in OF_SKLEARN.split()), *(f"{n}." for n in OTHER_HOMES.split()))


def matmul(left: Any, right: Any) -> Any:
    return left @ right


def list_names() -> dict[Any, str]:
    found: dict[Any, str] = {matmul: "_packages.matmul"}
    for name, functions in FUNCTIONS.items():
        for word, value in getattr(sys.modules.get(name), "__dict__", {}).items():
            if type(value).__name__ == "ufunc" or word in functions.split():
                found[value] = f"{name}.{word}"
            elif name == "scipy.stats" and word in DISTRIBUTIONS.split():
                found[value] = f"{name}.{word}"
                for method in filter(functools.partial(hasattr, value), OF_DISTRIBUTIONS.split()):
                    found[getattr(value, method)] = f"{name}.{word}.{method}"
    return found


def settings() -> list[Any]:
    """Those of the whole process that a call's result, or its warnings' effect, may depend on."""
    found: list[Any] = [warnings.showwarning, vars(warnings)["_showwarnmsg_impl"]]
    found.append([entry for entry in warnings.filters if entry[0] == "error"])
    if numpy := sys.modules.get("numpy"):
        found += numpy.get_printoptions(), {*numpy.geterr().values()} - {"warn", "ignore"}
        found.append(numpy.getbufsize())
    if special := sys.modules.get("scipy.special"):
        found.append(special.geterr())
    if sklearn := sys.modules.get("sklearn"):
        found.append(sklearn.get_config())
    if config := sys.modules.get("pandas._config.config"):
        found.append(repr(config._global_config))
    return found


NAMES = list_names()
NUMBER_TYPES = {v: n for v, n in NAMES.items() if n.removeprefix("numpy.") in NUMBERS.split()}
FIRST_SETTINGS = settings()


def has_first_settings() -> bool:
    return settings() == FIRST_SETTINGS


@functools.cache
def count_inputs(function: Any) -> int:
    """How many arguments it takes before one that could make it write."""
    if type(function).__name__ == "ufunc":
        return int(function.nin)
    try:
        parameters = inspect.signature(function).parameters.values()
    except (TypeError, ValueError):  # It is NumPy's C code, which respects a read-only array.
        return sys.maxsize
    names = [each.name for each in parameters if each.kind < each.VAR_POSITIONAL]
    return next((n for n, name in enumerate(names) if name in WRITING_PARAMETERS), sys.maxsize)


def names_pure_methods(how: Any) -> bool:
    if isinstance(how, dict | list | tuple):
        return all(map(names_pure_methods, how.values() if isinstance(how, dict) else how))
    return type(how) is str and how in BY_NAME


def only_reads(callee: Any, keyword_count: int, *arguments: Any) -> bool:
    """`callee` is a function, or the name of a method of the first argument."""
    count = len(arguments) - keyword_count
    if type(callee) is str:
        kind = type(arguments[0])
        if callee in ("agg", "aggregate", "transform") and kind.__module__.startswith("pandas"):
            named = [each[1:] if type(each) is tuple else each for each in arguments[count:]]
            return names_pure_methods([arguments[1:count], named])
        callee = getattr(kind, callee, None)
    return count <= count_inputs(callee)


def any_changeable(values: Iterable[Any]) -> bool:
    """Whether one is, or has as an item, a list or the like. The analysis expects none there."""
    for value in values:
        kind = type(value)
        if isinstance(value, tuple):
            items: Any = value
        elif kind.__name__ in ("DataFrame", "Index", "Series"):
            items = [value.to_numpy()]
        elif isinstance(value, sys.modules["numpy"].ndarray):
            items = value.ravel().tolist() if value.dtype.hasobject else ()
        elif kind.__module__.startswith(("pandas", "scipy")):
            continue
        elif kind.__hash__ is None or isinstance(value, Iterator):
            return True
        else:
            continue
        if any_changeable(items):
            return True
    return False


class Pickler(pickle.Pickler):
    def reducer_override(self, part: Any) -> Any:
        is_named = isinstance(part, type | types.FunctionType | types.BuiltinFunctionType)
        home = (part if is_named else type(part)).__module__ or "builtins"
        options = vars(part) if home.startswith("sklearn.") and hasattr(part, "fit") else {}
        draws = options.get("strategy") in ("stratified", "uniform") and "dummy" in home
        if draws or options.get("copy") is False or not f"{home}.".startswith(HOMES):
            raise pickle.PicklingError(getattr(part, "__name__", type(part).__name__))
        # Its copy would lie otherwise in memory, on which the bits of a product depend.
        if type(part).__name__ == "ndarray" and not part.flags.forc:
            raise pickle.PicklingError("strided array")
        if type(part).__name__ in ("MaskedArray", "ndarray", "recarray") and any_changeable([part]):
            raise pickle.PicklingError("array of changeable objects")
        # Reading it would sort its entries and add up its duplicates, in place.
        if home.startswith("scipy.sparse") and not getattr(part, "has_canonical_format", True):
            raise pickle.PicklingError("sparse matrix before sum_duplicates")
        return NotImplemented


def pickled(value: Any) -> bytes:
    Pickler(file := io.BytesIO(), 5).dump(value)
    return file.getvalue()


unpickle = pickle.loads
