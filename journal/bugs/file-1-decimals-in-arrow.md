# Decimals changed on their way to Arrow

An independent tester (a model) found that `to_arrow` and `export` made 5971763307.9 of 40000000000 beside a third, and refused any decimal below 0.000001.

The client tried 38 digits and then 76, and trusted Arrow's cast to raise. It wraps around. And places were counted after the point, though small values are spelled `1E-8`.
The client now writes exponents out, counts the digits on both sides of the point itself, and refuses a column that needs over 76 or has a NaN. CSV no longer goes through Arrow.

Looking for other conversions that were trusted found two. `chunkwise.to_pandas` rounded a large int beside a float, and with pandas 1 `to_pandas` raised for years outside 1678 to 2261. Both now give a column of objects.

`tests/system/test_exports.py` and the random tables of `test_round_trips.py` show it. A column with an exponent goes through Python's `Decimal`; that was not timed.
