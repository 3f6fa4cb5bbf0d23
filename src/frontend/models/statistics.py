"""Models of the statistics module. Its results are exact ratios rounded once, so exact sums do."""

import statistics
from fractions import Fraction
from typing import Any

from .containers import Function, Items, exact_sums, is_subclassed, model, unfaithful
from .containers import to_counter, to_list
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


GATHERING = """fmean median median_low median_high mode multimode quantiles harmonic_mean
geometric_mean""".split()


@model(*MOMENTS, *("statistics." + name for name in GATHERING), "math.fsum", errors_differ=True)
@model(
    "itertools.combinations",
    "itertools.permutations",
    "collections.OrderedDict",
    errors_differ=True,
)
def gathered(real_function: Function, data: Items, /, *rest: Any, **options: Any) -> Any:
    """Stands for any function that reads all of its first argument, once."""
    return real_function(to_list(data), *rest, **options)
