"""Steps that LLVM would fold to poison, as their operands are constants (wrong-1914)."""

import pytest
import tables
from harness import check

NUMBERS = [
    "int(1e20)",
    "int(-1e20)",
    "int(9223372036854775808.0)",
    "int(math.inf)",
    "int(math.nan)",
    "math.trunc(1e19)",
    "math.floor(1e300)",
    "round(1e20)",
    "datetime.fromtimestamp(1e30, timezone.utc).year",
    "datetime.utcfromtimestamp(math.nan).year",
    "int(1.0) << 70",
    "int(1.0) // int(0.0)",
    "int(1.0) % int(0.0)",
    "int(-9.223372036854775e18) // int(-1.0)",
    "int(Decimal(1e30))",
]
USES = [
    "if t.amount_usd < {}: count += 1",
    "if {} > 0: count += 1",
    "if t.txn_id % 7 == 0 or t.amount_usd > {}: count += 1",
    "count += t.txn_id % 2 and {} % 5",
]


@pytest.mark.parametrize("number", NUMBERS)
def test_a_constant_that_no_word_holds(number):
    for use in USES:
        source = f"""
            import math
            from datetime import datetime, timezone
            from decimal import Decimal
            def job(txns):
                count = 0
                for t in txns:
                    {use.format(number)}
                return count
        """
        # The first size gets hurried code, and the second optimised.
        check(source, tables.transactions(600), cuts=(300, 500))
