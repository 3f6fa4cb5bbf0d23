"""Models of the statistics module. Its results are exact ratios rounded once, so exact sums do."""

import decimal
import enum
import statistics
from fractions import Fraction
from numbers import Number
from typing import Any

from .containers import Function, Items, exact_sums, is_subclassed, model, unfaithful
from .containers import to_counter, to_list, was_read_quietly
from .reductions import count_and_fsum


@model("statistics.fmean", errors_differ=True, only="driver")
def fmean(data: Items) -> float:
    count, total = count_and_fsum(data)
    return total / count


def moments(data: Items, squared: bool) -> tuple[int, Fraction, Fraction, bool, list[Any]]:
    """The count, sum and sum of squares of the ints and finite floats; whether any was a float;
    and the other items."""
    count = floats = whole = whole_squares = 0
    summaries, others = [], []
    for item in data:
        if is_subclassed(item):
            others.append(item)
        elif isinstance(item, float) and abs(item) < 1e120:
            floats += 1
            summaries.append(item)
        elif isinstance(item, int):
            count += 1
            whole += item
            if squared:
                whole_squares += item * item
        else:
            others.append(item)
    total, squares = exact_sums(summaries)
    return count + floats, whole + total, whole_squares + squares, floats > 0, others


MOMENTS = ["statistics." + name for name in "mean variance pvariance stdev pstdev".split()]


@model(*MOMENTS, errors_differ=True, only="driver")
def from_moments(real_function: Function, data: Items) -> Any:
    count, total, squares, any_float, others = moments(data, real_function.__name__ != "mean")
    if count == 0:
        return real_function(others)
    if others:
        unfaithful()
    return of_moments(real_function, count, total, squares, any_float)


def of_moments(
    real_function: Function, count: int, total: Fraction, squares: Fraction, any_float: bool
) -> Any:
    name = real_function.__name__
    if name == "mean":
        value = total / count
    else:
        value = (squares - total * total / count) / (count if name[0] == "p" else count - 1)
    if name.endswith("stdev"):
        return getattr(statistics, "_float_sqrt_of_frac")(value.numerator, value.denominator)
    return float(value) if any_float or value.denominator != 1 else int(value)


@model("statistics.mode", errors_differ=True, only="driver")
def mode(data: Items) -> Any:
    return to_counter(data).most_common(1)[0][0]


@model("statistics.multimode", errors_differ=True, only="driver")
def multimode(data: Items) -> list[Any]:
    counts = to_counter(data)
    most = max(counts.values(), default=0)
    return [value for value, count in counts.items() if count == most]


def require_fixed_numbers(items: Items) -> None:
    """The job's own kinds of number may change, or run its code."""
    for kind in set(map(type, items)):
        home = kind.__module__.partition(".")[0]
        if home not in ("builtins", "decimal", "fractions", "numpy"):
            if not issubclass(kind, enum.Enum):
                unfaithful()


def to_numbers(data: Items) -> list[Any]:
    """Unlike other objects, they are the same whenever they are used."""
    items = []
    for item in data:
        if not isinstance(item, (int, float, decimal.Decimal)) and not isinstance(item, Number):
            unfaithful()
        items.append(item)
    require_fixed_numbers(items)
    return items


@model("statistics.geometric_mean", errors_differ=True, only="driver")
def of_numbers(real_function: Function, data: Items) -> Any:
    return real_function(to_numbers(data))


@model("statistics.variance", "statistics.stdev", errors_differ=True, only="driver")
def spread_of_sample(real_function: Function, data: Items, xbar: Any) -> Any:
    """Each square is worked out as its item comes, in the Decimal context of that moment."""
    if xbar is None:
        return from_moments(real_function, data)
    squares = []
    for item in data:
        distance = item - xbar
        squares.append(distance * distance)
    require_fixed_numbers(squares)
    name, private = real_function.__name__, statistics.__dict__
    kind, total, count = private["_sum"](squares)
    if count == 0:
        return real_function([], xbar)
    value = total / (count if name[0] == "p" else count - 1)
    if name.endswith("variance"):
        return private["_convert"](value, kind)
    root = "_decimal_sqrt_of_frac" if issubclass(kind, decimal.Decimal) else "_float_sqrt_of_frac"
    return private[root](value.numerator, value.denominator)


@model("statistics.pvariance", "statistics.pstdev", errors_differ=True, only="driver")
def spread_of_population(real_function: Function, data: Items, mu: Any) -> Any:
    return spread_of_sample(real_function, data, mu)


@model("statistics.fmean", errors_differ=True, only="driver")
def weighted_mean(real_function: Function, data: Items, weights: Any) -> Any:
    """The library lists the weights first, unless they have a length. Otherwise it reads each
    after its item, so reading the items must not change them."""
    if weights is None:
        return real_function(to_numbers(data))
    is_ours = not hasattr(weights, "__len__")
    sized = to_list(weights) if is_ours else weights
    home = type(sized).__module__.partition(".")[0]
    if home not in ("array", "builtins", "collections", "numpy", "pandas"):
        unfaithful()
    count = len(sized)
    was_read_quietly(data)
    items = to_numbers(data)
    is_fixed = is_ours or type(sized) in (range, tuple) or hasattr(data, "__len__")
    if not (is_fixed or was_read_quietly(data)) or len(sized) != count:
        unfaithful()
    require_fixed_numbers(sized)
    return real_function(items, sized)


@model("statistics.fmean", errors_differ=True, only="body")
def weighted_mean_in_body(real_function: Function, data: Items, weights: Any) -> Any:
    if weights is None:
        return real_function(to_list(data))
    before = to_list(weights)
    items: list[Any] = []
    for item in data:
        if isinstance(weights, (list, tuple)):
            if weights[len(items)] != before[len(items)]:
                unfaithful()
        elif to_list(weights) != before:
            unfaithful()
        items.append(item)
    if to_list(weights) != before:
        unfaithful()
    return real_function(items, weights)


LISTING = "median median_low median_high quantiles harmonic_mean".split()
ONE_BY_ONE = "fmean geometric_mean mode multimode".split()


@model(*("statistics." + name for name in LISTING), errors_differ=True)
@model("itertools.combinations", "itertools.permutations", errors_differ=True)
@model(*MOMENTS, "math.fsum", errors_differ=True, only="body")
@model(*("statistics." + name for name in ONE_BY_ONE), errors_differ=True, only="body")
def gathered(real_function: Function, data: Items, /, *rest: Any, **options: Any) -> Any:
    """Stands for a function that begins by listing its first argument. In a loop's body it also
    stands for those that go item by item, as pieces give them only plain values."""
    return real_function(to_list(data), *rest, **options)
