"""The sign of a NaN that a job returns, which the other tests do not compare."""

import math
import pickle
import types

import pytest
import tables
from harness import split


def sums_of(step, odd_values):
    """From CPython, and then from each engine."""
    rows = [{"k": n // 3000, "n": n, "x": 1.5} for n in range(15_000)]
    for place, value in enumerate(odd_values):
        rows[4000 + 5000 * place]["x"] = value
    table = tables.Table({"k": "int", "n": "int", "x": "float"}, ["k", "n"], rows)
    source = "def job(txns):\n  sums = dict.fromkeys(range(5), 0.0)\n"
    source += f"  for t in txns:\n    {step}\n  return sums"
    names = {}
    exec(source, names)
    answers = [names["job"](types.SimpleNamespace(**row) for row in rows)]
    for native in (False, True):
        answers.append(pickle.loads(split(source, table, native=native, piece_records=5000).value))
    return answers


def signs_of_sums(step, odd_values):
    answers = sums_of(step, odd_values)
    assert any(map(math.isnan, answers[0].values()))
    return [[math.copysign(1, total) for total in sums.values()] for sums in answers]


@pytest.mark.parametrize("slot", ["sums[0]", "sums[t.n % 5]", "sums[t.k]"])
@pytest.mark.parametrize("change", ["-= t.x", "+= t.x * -1", "+= -t.x * 3.0", "+= 2.0 - -t.x"])
def test_a_sum_has_the_sign_of_its_only_nan(slot, change):
    wanted, *got = signs_of_sums(f"{slot} {change}", [math.nan])
    assert got == [wanted, wanted]


def test_a_sum_of_nans_with_opposite_signs_is_a_nan_of_either_sign():
    for sums in sums_of("sums[0] = t.x + sums[0]", [math.nan, -math.nan]):
        assert math.isnan(sums.pop(0)) and sums == dict.fromkeys(range(1, 5), 0.0)
