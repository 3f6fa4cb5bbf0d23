"""Values of packages for each row of package_rows.py, and what a job could see of one.

A sample is an expression. One that the installed versions cannot make is skipped.
"""

import importlib
import warnings

import pytest

HEAD = """import datetime as dt, decimal, zoneinfo
import numpy as np, pandas as pd
BERLIN = zoneinfo.ZoneInfo("Europe/Berlin")
"""
# A loop may make these, and keep them.
SMALL = r"""
np.str_("a\0")
np.bytes_(b"a\0")
np.longlong(3)
np.float32("nan")
np.float16(-0.0)
np.longdouble(1) / 3
np.complex64(1j)
np.datetime64("2026-01", "M")
np.timedelta64(3, "25s")
np.timedelta64("NaT")
np.array([1, 2]).dtype
np.array([1, 2], ">q").dtype
np.array([1.5, 2.5])
np.array([1, 2], "q")
np.array([1, 2], ">u4")
np.array([1, 2], ">M8[s]")
np.array([1, 2], ">m8[ns]")
np.array(["a", "bc"], ">U3")
np.array(7, ">i2")
np.array([], ">f8")
np.array([[1, 2], [3, 4]], ">f4").T
np.array([1, 2, 3, 4], ">i4")[::-2]
np.array([[1.0, 2], [3, 4]])[:, :1]
np.array([(1, 2.0)], [("a", ">i4"), ("b", "f8")])
np.array([([1, 2],)], [("a", ">i2", 2)])
np.array([(1, "x")], [("a", ">i4"), ("b", "O")])
np.array([(1, 2.0)], np.dtype([("a", "i1"), ("b", "f8")], align=True))
np.array([1], np.dtype("i4", metadata={"unit": "m"}))
np.array(["a", None], np.dtypes.StringDType(na_object=None))
np.array([None, "a", decimal.Decimal("1.10"), (1, 2)], "O")
np.array([np.nan, dt.datetime(2026, 10, 25, 2, 30, fold=1)], "O")
np.array([dt.time(2, 30, fold=1), np.str_("a\0")], "O")
np.array([pd.Timestamp(dt.datetime(2026, 10, 25, 2, 30, fold=1))], "O")
pd.Timestamp(dt.datetime(2026, 10, 25, 2, 30, fold=1))
pd.Timestamp(dt.datetime(2026, 10, 25, 2, 30, fold=1, tzinfo=BERLIN))
pd.Timestamp(dt.datetime(2026, 6, 1, fold=1, tzinfo=BERLIN))
pd.Timestamp(dt.datetime(2026, 6, 1, fold=1, tzinfo=dt.timezone.utc))
pd.Timestamp("2026-10-25 01:30:00.000000001Z").tz_convert("Europe/Berlin")
pd.Timestamp("2026-01-01 10:00+05:30")
pd.Timestamp("2026-01-01", tz="UTC")
pd.Timestamp(np.datetime64(5, "s"))
pd.Timedelta(np.timedelta64(5, "ms"))
pd.Period("2026-01-05", "2W-TUE")
pd.NaT
pd.NA
pd.Series([1, 2], ["a", "b"], name=("x", 1))
pd.Series(["a", None], dtype="O")
pd.Series(["a", None], dtype="string")
pd.Series([1, None], dtype="Int8")
pd.Series([1.5, None], dtype="Sparse[float]")
pd.Series(pd.Categorical(["b", "a"], ["b", "a", "c"], ordered=True))
pd.Series([1, 2], pd.date_range("2026-01-01", periods=2, freq="B", tz="Europe/Berlin"))
pd.Series([1, 2], pd.Index(["a", "b"], dtype="O"))
pd.Series([1, 2], pd.Index([1, 2], dtype="O"))
pd.Series(pd.cut([1, 5], [0, 2, 9]))
pd.Series([pd.Period("2026-01", "M")])
pd.Series([pd.Timedelta(1)])
pd.DataFrame({"a": [1, 2], "b": ["x", "y"], "c": [0.5, None]}).set_index(["a", "b"])
""".strip().splitlines()
# These are made before it.
OTHERS = r"""
np.frombuffer(b"\0" + bytes(range(16)), "f8", offset=1)
np.frombuffer(bytes(16), "M8[s]")
np.array([(1, 2.0)], [("a", ">i4"), ("b", "f8")])[0]
np.rec.array([(1, 2.0)], names="a,b")
np.matrix([[1, 2], [3, 4]])
np.ma.array([0.1, 0.2, 1], dtype="f4")
np.ma.array([1, 2], mask=[0, 1], fill_value=7, hard_mask=True)
np.ma.array([1, 2], ">i4", mask=[0, 1])
np.ma.masked
np.poly1d([1, 2], variable="z")
np.polynomial.Chebyshev([1, 2], [0, 5])
np.busdaycalendar("Sun Mon", ["2026-01-04"])
np.random.default_rng(1)
np.random.RandomState(1)
np.log1p
pd.Interval(1, 2.5, "both")
pd.offsets.CDay(2, calendar=np.busdaycalendar("Sun Mon Tue"))
pd.offsets.BusinessHour(start="08:00")
pd.offsets.MonthEnd(normalize=True)
pd.RangeIndex(1, 9, 3, name="n")
pd.Index([1.5, 2.5])
pd.Series(np.array([1, 2], ">i4"))
pd.CategoricalIndex(["a"])
pd.interval_range(0, 3)
pd.period_range("2026-01", periods=2, freq="M")
pd.timedelta_range("1D", periods=2)
pd.CategoricalDtype(["a"], True)
pd.DatetimeTZDtype(tz="UTC")
pd.PeriodDtype("D")
pd.IntervalDtype("int64")
pd.StringDtype()
pd.array([True, None])
pd.Series([1.0]).set_flags(allows_duplicate_labels=False)
pd.Series([1.0, 2.0], ["a", "b"]).loc
pd.concat([pd.Series([0.1, 0.2], dtype=pd.ArrowDtype(module("pyarrow").float64()))] * 2)
pd.Series(["a"], dtype="string[pyarrow]")
module("pyarrow").table({"a": [1, None], "b": ["x", "y"]})
module("scipy.sparse").csr_matrix(X)
module("scipy.sparse").coo_matrix(X)
module("scipy.spatial").cKDTree(X)
module("scipy.spatial").KDTree(X)
module("scipy.stats").gamma(2, scale=3)
module("scipy.stats").poisson(2)
module("scipy.stats").linregress(X[:, 0], X[:, 1])
module("scipy.stats").describe(X)
""".strip().splitlines()
MODELS = """
    sklearn.calibration:CalibratedClassifierCV(method="isotonic") sklearn.cluster:KMeans(2)
    sklearn.ensemble:GradientBoostingClassifier(n_estimators=3) sklearn.svm:SVC()
    sklearn.ensemble:HistGradientBoostingRegressor(max_iter=3) sklearn.linear_model:SGDClassifier()
    sklearn.ensemble:IsolationForest(n_estimators=3) sklearn.ensemble:RandomForestClassifier(3)
    sklearn.linear_model:PoissonRegressor() sklearn.neighbors:KNeighborsRegressor()
    sklearn.neighbors:KNeighborsClassifier(algorithm="ball_tree")
    sklearn.neural_network:MLPClassifier(max_iter=3) xgboost:XGBClassifier(n_estimators=3)
    lightgbm:LGBMClassifier(n_estimators=3,verbose=-1)""".split()
OTHERS += ['module("{}").{}.fit(X, Y)'.format(*each.split(":")) for each in MODELS]
SHOWN = """closed fold freq hardmask isalignedstruct isbuiltin metadata name names ordered sortorder
    strides tzinfo unit fill_value holidays weekmask attrs""".split()


def sample(text):
    names = {"module": importlib.import_module}
    try:
        exec(HEAD, names)
        names["X"] = names["np"].arange(120.0).reshape(40, 3) ** 1.5 % 7
        names["Y"] = names["np"].arange(40) % 2
        with warnings.catch_warnings(action="ignore"):
            return eval(text, names), names["X"]
    except (AttributeError, ImportError) as error:
        pytest.skip(str(error))


def behaviour(value, rows=None):
    """It asks nothing of pickle."""
    kind = type(value)
    if hasattr(kind, "predict"):
        return kind, value.predict(rows).tobytes()
    if hasattr(kind, "pdf") or hasattr(kind, "pmf"):
        return kind, value.cdf(rows).tobytes()
    if hasattr(kind, "query_ball_point"):
        return kind, repr(value.query(rows + 0.5))
    if hasattr(kind, "standard_normal"):
        seeds = value.bit_generator._seed_seq if hasattr(kind, "bit_generator") else None
        return kind, repr(seeds), value.standard_normal()
    if kind.__name__ == "MaskedConstant":
        return kind, value is kind()
    if hasattr(kind, "toarray"):
        return kind, behaviour(value.toarray())
    if hasattr(value, "obj"):
        return kind, behaviour(value.obj)
    seen = [kind, [(name, repr(getattr(value, name))) for name in SHOWN if hasattr(value, name)]]
    seen.append(repr(value) if " at 0x" not in repr(value) else "")
    if kind.__module__.startswith("numpy") and hasattr(value, "tobytes"):
        if rows is not None:  # A job that reads them starts again, and splits no loop.
            seen += value.flags.writeable, value.flags.aligned
        seen.append(repr(getattr(value, "mask", None)))
        if value.dtype.hasobject:
            seen.append([*map(behaviour, value.ravel().tolist())])
        elif not value.dtype.isalignedstruct and value.dtype.char != "g":  # These have gaps.
            seen.append(value.tobytes())
        seen.append(len(value) if isinstance(value, str | bytes) else value.dtype.type)
    for name in "dtype", "index", "columns":
        if not callable(part := getattr(value, name, len)):
            seen.append(behaviour(part))
    return seen
