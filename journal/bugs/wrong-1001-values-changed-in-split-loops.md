# wrong-1001, 1002 and 1003: Values changed on the way to pieces, or from them

**Found by** an independent tester (a model), in 99 odd values. Release 0.5 has them.

**How it showed.** `np.str_` lost a trailing NUL, a `pd.Timestamp` its fold, and a big-endian array its byte order. A masked array without a mask gained one, and so had another mean.

**Cause.** Any class from a listed package went by its own pickle. A list of known losses, `loses_state`, grew by one with each report.

**Fix.** [The table of types decides](../rows-for-pieces.md), and that list is gone.

**Siblings.** A named tuple that `tuple.__new__` had made with other items than its fields lost some, or was read past its end. An entry of `__dict__` behind a property or a slot went through that on arrival.
A dtype arrived as a copy, an array that was read-only or not aligned lost that, and Arrow's chunks were joined. A large `predict` sent its rows by plain pickle.
A `Timestamp` of a time that its zone skips came back an hour later. A bare `object()` in an array arrived as another, and `is` took the copy of a time or of NumPy's number for another object.
An attribute that a loop set on a `string.Template` or a network was lost, as the analysis took such a store always to raise.

**Tests.** `tests/client/test_package_rows.py` and `tests/differential/test_odd_values.py`.
