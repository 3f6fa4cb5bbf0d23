"""The functions that pieces may call. The build joins this folder into the module `_packages`.

Each function gives the same for the same arguments, and changes none of them. Pieces leave a record
to the driver if a call raises.
"""

import functools
import inspect
import json
import sys
import warnings
from typing import Any

np: Any = sys.modules.get("numpy")
leave_to_driver: Any = None  # package_calls.cpp sets it. It does nothing outside a piece.

FUNCTIONS = {
    "numpy": """all allclose amax amin angle any append arange argmax argmin argpartition argsort
        argwhere around array array_equal asarray ascontiguousarray atleast_1d atleast_2d average
        bincount bool_ clip column_stack concatenate convolve corrcoef correlate count_nonzero cov
        cross cumprod cumsum datetime64 delete diag diff digitize dot ediff1d einsum empty
        empty_like expand_dims eye flatnonzero flip float16 float32 float64 fromiter full full_like
        geomspace gradient histogram histogram2d histogram_bin_edges hstack imag inner insert int16
        int32 int64 int8 interp intersect1d isclose isin lexsort linspace logspace max mean median
        min nan_to_num nanargmax nanargmin nancumsum nanmax nanmean nanmedian nanmin nanpercentile
        nanprod nanquantile nanstd nansum nanvar nonzero ones ones_like outer pad partition
        percentile polyfit polyval prod ptp quantile ravel real repeat reshape roll round
        searchsorted select setdiff1d sinc sort squeeze stack std str_ sum take tile timedelta64
        trace transpose trapezoid tril triu triu_indices uint16 uint32 uint64 uint8 union1d unique
        unwrap var vdot vstack where zeros zeros_like""",
    "numpy.fft": "fft ifft irfft rfft rfftfreq",
    "numpy.linalg": """cholesky det eig eigh eigvals eigvalsh inv lstsq matrix_rank norm pinv qr
        slogdet solve svd""",
    "pandas": """Categorical CategoricalDtype DataFrame DatetimeIndex Index Period Series Timedelta
        Timestamp concat crosstab cut date_range factorize get_dummies isna isnull merge notna
        notnull qcut to_datetime to_numeric to_timedelta unique""",
    "scipy.spatial.distance": """cdist chebyshev cityblock cosine euclidean jensenshannon
        mahalanobis minkowski pdist sqeuclidean squareform""",
    "scipy.special": "comb factorial log_softmax logsumexp softmax",
    "scipy.stats": """binomtest chi2_contingency chisquare circmean circstd circvar cramervonmises
        describe energy_distance entropy f_oneway fisher_exact gmean hmean iqr kendalltau kruskal
        ks_1samp ks_2samp kstest kurtosis levene linregress mannwhitneyu median_abs_deviation mode
        moment normaltest pearsonr percentileofscore pointbiserialr rankdata sem shapiro skew
        spearmanr theilslopes trim_mean ttest_1samp ttest_ind ttest_rel variation
        wasserstein_distance wilcoxon zscore""",
    "numpy.random": "default_rng",
    "scipy.fft": "fft fftfreq irfft rfft rfftfreq",
    "scipy.linalg": "det inv lstsq norm solve",
    "scipy.ndimage": "gaussian_filter1d median_filter uniform_filter1d",
    "scipy.signal": """convolve correlate detrend find_peaks lfilter lombscargle medfilt periodogram
        savgol_filter welch""",
    "scipy.sparse": "csr_array csr_matrix",
    "sklearn.cluster": "DBSCAN KMeans",
    "sklearn.decomposition": "PCA",
    "sklearn.ensemble": "IsolationForest",
    "sklearn.linear_model": "HuberRegressor LinearRegression LogisticRegression Ridge",
    "sklearn.metrics": """accuracy_score average_precision_score brier_score_loss confusion_matrix
        f1_score log_loss mean_absolute_error mean_squared_error precision_score r2_score
        recall_score roc_auc_score""",
    "sklearn.metrics.pairwise": "cosine_similarity euclidean_distances haversine_distances",
    "sklearn.neighbors": "LocalOutlierFactor",
    "sklearn.preprocessing": "MinMaxScaler RobustScaler StandardScaler",
    "xgboost": "DMatrix",
}
DISTRIBUTIONS = "beta binom chi2 expon f gamma geom lognorm nbinom norm pareto poisson t uniform"
OF_DISTRIBUTIONS = "cdf interval isf logcdf logpdf logpmf logsf mean median pdf pmf ppf sf std"
NUMBERS = "bool_ float16 float32 float64 int16 int32 int64 int8 str_ uint16 uint32 uint64 uint8"
WRITING_PARAMETERS = "copy", "inplace", "out", "overwrite"  # How their names begin.
# Only the text of a frame, a series or an index depends on these. A piece that reads one stops.
OF_FRAME_TEXT = "float_format max_columns max_colwidth max_rows min_rows width".split()
# pandas' `agg` and `transform` call any method that a string names.
BY_NAME = """all any count cummax cummin cumprod cumsum diff first idxmax idxmin last max mean
    median min nunique prod rank sem size skew std sum var""".split()
HEARD: dict[tuple[str, type, str, int], None] = {}  # A worker's warnings, in order.
MOST_WARNINGS = 100


def list_names() -> dict[Any, str]:
    found: dict[Any, str] = {}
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
    if masked := sys.modules.get("numpy.ma"):
        shown = masked.masked_print_option.display(), masked.masked_print_option.enabled()
        found += [shown] * (shown != ("--", True))  # It may be loaded later.
    if special := sys.modules.get("scipy.special"):
        found.append(special.geterr())
    if sklearn := sys.modules.get("sklearn"):
        found.append(sklearn.get_config())
    if config := sys.modules.get("pandas._config.config"):
        display = config._global_config["display"]
        shown = {name: display[name] for name in display if name not in OF_FRAME_TEXT}
        found.append(repr(config._global_config | {"display": shown}))
    return found


class DisplayOptions(dict[str, Any]):
    def __getitem__(self, name: str) -> Any:
        if name in OF_FRAME_TEXT:
            leave_to_driver()
        return super().__getitem__(name)


class Unheard:
    """A worker's output. What a package prints belongs among what the job prints, in order."""

    def __init__(self, stream: Any) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def write(self, text: str) -> Any:
        if (caller := sys._getframe(1)).f_globals is not vars(warnings):
            leave_to_driver()
            return self._stream.write(text)
        if len(HEARD) < MOST_WARNINGS:
            given = caller.f_locals["msg"]
            HEARD[str(given.message)[:4000], given.category, given.filename, given.lineno] = None
        return len(text)


def take_warnings() -> list[str]:
    taken = [json.dumps([text, c.__module__, c.__name__, *place]) for text, c, *place in HEARD]
    HEARD.clear()
    vars(warnings)["_filters_mutated"]()  # So that each is given again.
    return taken


def warn_again(taken: str) -> None:
    """In the driver, under the job's filters. One for the job's own line is given at its loop."""
    text, home, name, file, line = json.loads(taken)
    category = getattr(sys.modules.get(home), name, UserWarning)
    ignored = (kind for kind, action in np.geterr().items() if action == "ignore")
    if text.startswith(tuple(ignored)) and " encountered " in text or not has_first_settings():
        return
    for module in list(sys.modules.values()):
        if (names := getattr(module, "__dict__", {})).get("__file__") == file:
            seen = names.setdefault("__warningregistry__", {})
            return warnings.warn_explicit(text, category, file, line, names["__name__"], seen)
    warnings.warn(text, category, stacklevel=2)


# A piece has no frame of the job's, so what would be blamed on that is blamed on these.
warnings.filterwarnings("default", module=r"(sys|_packages)\Z")
sys.stdout, sys.stderr = Unheard(sys.stdout), Unheard(sys.stderr)
if options := getattr(sys.modules.get("pandas._config.config"), "_global_config", None):
    options["display"] = DisplayOptions(options["display"])
NAMES = list_names()
NUMBER_TYPES = {v: n for v, n in NAMES.items() if n.removeprefix("numpy.") in NUMBERS.split()}
FIRST_SETTINGS = settings()


def helper(function: Any) -> Any:
    NAMES[function] = f"_packages.{function.__name__}"
    return function


@helper
def matmul(left: Any, right: Any) -> Any:
    return left @ right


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
    writing = (n for n, name in enumerate(names) if name.startswith(WRITING_PARAMETERS))
    return next(writing, sys.maxsize)


def names_pure_methods(how: Any) -> bool:
    if isinstance(how, dict | list | tuple):
        return all(map(names_pure_methods, how.values() if isinstance(how, dict) else how))
    return type(how) is str and how in BY_NAME


def may_name_change(how: Any) -> bool:
    if isinstance(how, dict | list | tuple):
        return any(map(may_name_change, how.values() if isinstance(how, dict) else how))
    pandas = sys.modules["pandas"]
    is_name = type(how) is str and how not in (*BY_NAME, "columns", "index")
    return is_name and any(hasattr(each, how) for each in (pandas.DataFrame, pandas.Series, np))


def may_read(owner: Any, attribute: str) -> bool:
    """For an attribute that program/packages.cpp does not list, such as a frame's column."""
    home = type(owner).__module__
    return home.startswith(("pandas", "scipy.stats")) or attribute.endswith("_")


def may_draw(value: Any) -> bool:
    """A generator, or one of SciPy's methods of resampling, which holds one."""
    return type(value).__module__.startswith(("numpy.random", "scipy.stats._resampling"))


def only_reads(callee: Any, keyword_count: int, *arguments: Any) -> bool:
    """`callee` is a function, or the name of a method of the first argument."""
    count = len(arguments) - keyword_count
    if any(map(may_draw, arguments)):
        return False
    if type(callee) is str:
        kind = type(arguments[0])
        if callee in ("agg", "aggregate", "transform") and kind.__module__.startswith("pandas"):
            named = [each[1:] if type(each) is tuple else each for each in arguments[count:]]
            return names_pure_methods([arguments[1:count], named])
        if callee == "query" and kind.__module__.startswith("pandas"):
            return False  # It looks at its caller's variables.
        if callee in ("apply", "pivot_table") and kind.__module__.startswith("pandas"):
            return not any(map(may_name_change, arguments[1:]))
        callee = getattr(kind, callee, None)
    return count <= count_inputs(callee)
