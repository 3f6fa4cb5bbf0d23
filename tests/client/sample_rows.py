"""The table that these tests share."""

import decimal

ROWS = [
    {
        "id": i,
        "n": i * 7 % 11,
        "x": 0.1 * (i % 13) + 1e-3 * i,
        "amount": decimal.Decimal(i * 20 + 1),
        "name": f"n{i % 5}",
    }
    for i in range(200)
]
