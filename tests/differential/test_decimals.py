"""Decimal arithmetic in native code, on random numbers, expressions and contexts."""

import decimal
import functools
import random

import pytest
import tables
from harness import check

ROUNDINGS = [name for name in dir(decimal) if name.startswith("ROUND_")]
OPERANDS = ["t.a", "t.b", "t.a", "t.b", "t.n", "rate", "3", "Decimal(t.n)", "Decimal('-0.125')"]
STEPS = [
    "({0} + {1})",
    "({0} - {1})",
    "({0} * {1})",
    "({0} / ({1} or 7))",
    "({0} / ({1} or 7))",
    "({0} // ({1} or 7))",
    "({0} % ({1} or 7))",
    "(-{0})",
    "abs({0})",
    "{0}.quantize(unit)",
    "{0}.quantize(unit, way)",
    "({0} / ({1} or 7)).quantize(unit, rounding=way)",
    "{0}.quantize(Decimal('1E+1'), rounding=way)",
    "{0}.to_integral_value(way)",
    "round({0}, 2)",
    "round({0} / ({1} or 7), 3)",
    "max({0}, t.b)",
]
ENDS = [
    "{}",
    "{}",
    "{}",
    "float({})",
    "str({})",
    "{} < t.b",
    "{} == t.n",
    "{} >= t.n / 4",
    "not {}",
]
ENDS += [f"(t.a / (t.n or 3) {order}, {{}})" for order in ("> t.b", "<= 5", "< 0.25", ">= rate")]
ENDS += [f"{name}(t.a / (t.b or 3)) % 1000 + {{}}" for name in ("int", "round", "math.floor")]
ENDS += [f"{name}({{}}) % 1000" for name in ("int", "round", "math.floor", "math.ceil")]


def random_decimal(r):
    digits = r.choice([1, 2, 3, 3, 4, 5, 5, 7, 15, 16, 17, 28])
    coefficient = r.choice(
        [r.randrange(10**digits)] * 5 + [10**digits - 1, 5 * 10 ** (digits - 1)]
    )
    exponent = r.choice([-2, -2, -2, -3, -4, -1, 0, 0, 1, -9])
    return decimal.Decimal(f"{r.choice(['', '', '-'])}{coefficient}E{exponent}")


@functools.cache
def numbers():
    r = random.Random(1)
    rows = [
        {"id": i, "a": random_decimal(r), "b": random_decimal(r), "n": r.randrange(-9, 30)}
        for i in range(400)
    ]
    return tables.Table({"id": "int", "a": "decimal", "b": "decimal", "n": "int"}, ["id"], rows)


def random_expression(r):
    expression = r.choice(["t.a", "t.b"])
    for _ in range(r.randrange(1, 4)):
        expression = r.choice(STEPS).format(expression, r.choice(OPERANDS))
    return r.choice(ENDS).format(expression)


def write(seed):
    r = random.Random(seed)
    setting = r.choice(
        ["pass"] * 3
        + [f"context.rounding = {r.choice(ROUNDINGS)!r}"] * 2
        + [f"context.prec = {r.choice([5, 16, 17, 20, 34, 37, 50])}", "context.capitals = 0"]
        + ["context.traps[decimal.Inexact] = context.traps[decimal.FloatOperation] = True"]
    )
    row = f"rows.append(({random_expression(r)}, {random_expression(r)}))"
    if "Inexact" in setting or r.random() < 0.3:
        row = f"""try:
                    {row}
                except (ArithmeticError, ValueError):
                    rows.append(t.id)"""
    return f"""
        import decimal, math
        from decimal import Decimal
        def job(txns):
            context = decimal.getcontext()
            {setting}
            context.traps[decimal.InvalidOperation] = False
            unit, rate = Decimal({r.choice(["0.01", "1", "0.0001"])!r}), Decimal("1.0875")
            way = {r.choice(ROUNDINGS)!r}
            rows = []
            for t in txns:
                {row}
            return repr(rows)
    """


@pytest.mark.parametrize("seed", range(60))
def test_random_expressions(seed):
    check(write(seed), numbers(), cuts=(400,))
