"""An entry that is later displaced from the best may have met one that it cannot compare with."""

import pytest
import random_rankings
from harness import check
from seeds import outcomes_of
from tables import Table


def table(pairs):
    rows = [dict(id=i, a=a, b=b) for i, (a, b) in enumerate(pairs)]
    return Table(dict(id="int", a="int", b="int?"), ("id",), rows)


@pytest.mark.parametrize("seed", range(0, 60, 6))
def test_it_meets_an_earlier_pieces_entry(seed):
    source = "def job(txns): return max((t.a, t.b) for t in txns)"
    run = check(source, table([(6, None), (6, 2), (7, 3)]), seed=seed, cuts=(1, 2, 3))
    assert run.exception[0].endswith("TypeError")


@pytest.mark.parametrize("lead", ["Decimal(t.a)", "Decimal(t.a) if t.id % 3 != 1 else t.a"])
@pytest.mark.parametrize("seed", range(0, 24, 6))
def test_keys_with_decimals_meet_too(seed, lead):
    source = f"from decimal import Decimal\ndef job(txns): return max(({lead}, t.b) for t in txns)"
    run = check(source, table([(6, None), (6, 2), (7, 3)]), seed=seed, cuts=(1, 2, 3))
    assert run.exception[0].endswith("TypeError")
    assert check(source, table([(6, 1), (6, 2), (7, 3)]), seed=seed).modes == {"parallel"}


def test_it_meets_the_start_value():
    source = """
        def job(txns):
            best = (0, None)
            for t in txns:
                best = max(best, (t.a, t.id))
            return best
    """
    assert check(source, table([(0, 1), (1, 1), (2, 1)])).exception[0].endswith("TypeError")
    assert check(source, table([(3, 1), (1, 1), (4, 1)])).modes == {"parallel"}


@pytest.mark.parametrize("lead", ["Decimal(t.a)", "-0.0 * (t.a - 6) + (t.a > 6)"])
@pytest.mark.parametrize("seed", range(0, 24, 6))
def test_the_losers_of_a_sort_meet_too(seed, lead):
    source = f"""
        from decimal import Decimal
        def job(txns): return sorted((({lead}, t.b) for t in txns), reverse=True)[:1]
    """
    run = check(source, table([(6, None), (6, 2), (7, 3)]), seed=seed, cuts=(1, 2, 3))
    assert run.exception[0].endswith("TypeError")


@pytest.mark.parametrize(
    "ranking",
    [
        "max(Decimal(t.a) for t in txns)",
        "sorted(((Decimal(t.a) / 4, t.id) for t in txns), reverse=True)[:3]",
        "sorted((t.a // 7, -Decimal(t.id)) for t in txns)[:3]",
        "sorted((-float(t.a), t.id) for t in txns)[:3]",
    ],
)
def test_displaced_calls_are_dropped_where_no_tie_needs_them(ranking):
    source = f"from decimal import Decimal\ndef job(txns): return {ranking}"
    run = check(source, table([(n, n) for n in range(3000)]), cuts=(1000,))
    assert 0 < sum(each["result_bytes"] for each in run.passes) < 3000


@pytest.mark.parametrize("nan", ["NaN", "sNaN"])
def test_a_decimal_nan_raises_among_the_losers_of_a_sort(nan):
    source = f"""
        from decimal import Decimal
        def job(txns): return sorted((t.a, Decimal(t.b or '{nan}')) for t in txns)[:1]
    """
    run = check(source, table([(1, 1), (6, 2), (6, None), (7, 3)]), cuts=(1, 2, 4))
    assert run.exception[0].endswith("InvalidOperation")


def test_scores_that_tie_give_cpythons_answer():
    assert outcomes_of(random_rankings, 150).count("by columns") >= 40
