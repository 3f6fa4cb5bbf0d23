"""`and` and `or` on a slot, for every pair of a start and a kind of operand."""

import pytest
import tables
from harness import check

# Each ends on a value that it has had before, with others between.
OPERANDS = [
    "t.seq % 3 == 9",
    "t.seq % 3 != 9",
    "1 + (t.seq > 0 and t.seq % 50 == 1)",
    "'ab'[t.seq % 50 == 1]",
    "t.seq * 0",
    "0 if t.seq % 50 != 1 else ''",
    "0 if t.seq % 50 != 1 else False",
    "None if t.seq % 50 != 1 else ''",
    "(None, '')[t.seq % 50 == 1]",
    "(0.0, -0.0)[t.seq % 50 != 0]",
    "Decimal(('0', '0.00')[t.seq % 50 != 0])",
    "1 if t.seq % 50 != 1 else True",
    "t.seq % 7",
]
UPDATES = [
    "n = n and (X)",
    "n = n or (X)",
    "if n: n = X",
    "if not n: n = X",
    "d[t.k] = d.get(t.k, n) and (X)",
    "d[t.small] = d.get(t.small, n) or (X)",
]


@pytest.mark.parametrize("update", UPDATES)
@pytest.mark.parametrize("start", ["True", "False", "None", "0", "1", "'z'", "''"])
def test_the_last_operand_that_counts_is_kept(update, start):
    for operand in OPERANDS:
        lines = [f"n, d = {start}, {{}}", "for t in txns:", "    " + update.replace("X", operand)]
        body = "".join(f"    {line}\n" for line in [*lines, "return n, d"])
        check(f"from decimal import Decimal\ndef job(txns):\n{body}", tables.awkward(), cuts=[40])


@pytest.mark.parametrize("start, operator", [("False", "|"), ("True", "&")])
def test_bits_of_bools_and_ints_keep_their_type(start, operator):
    loop = f"for t in txns:\n        n = n {operator} (True if t.seq != 3 else 1)"
    check(f"def job(txns):\n    n = {start}\n    {loop}\n    return n", tables.awkward(), cuts=[40])
