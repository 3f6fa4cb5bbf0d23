# An operand that NumPy's integer cannot take got an answer

**Found by** a developer (a model).

**How it showed.** `t.id % numpy.int8(7)` was answered for ids over 127, where NumPy 2 raises `OverflowError`. So was `hash % numpy.int64(5)` for a hash of 64 bits or more. NumPy 1 makes a float of such a hash, and so gave other buckets.

**Cause.** Only the result was checked against the integer's range. That of `%`, `//`, `&`, `+` and `-` may fit although an operand does not.

**Fix.** Those operations check their operands too, if both are integers: all five for a short integer under NumPy 2, and a division by a variable for an `int64`. The job then starts again with stand-ins, which refuse it.
The range is that of the widest short type that was sent, so `year - t.year` is not doubted because some other value is an `int8`.

**Not chosen.** A check around each operand by itself. It cannot see that the other is a float, and would make `t.cents - percent / 2` sequential.

**What failed.** Asking `type(x) is int` made `t.id // n + t.id % n` ten times slower. `isinstance` does not.

**Tests.** `test_an_operand_that_numpy_cannot_take_is_refused` and `test_a_hash_of_64_bits_that_numpy_rounds_or_rejects_is_refused` in `tests/client/test_foreign_values.py`.

**Cost.** On a million records and three cores, old and new in turn, that job took 50 and 60 ms, and one that subtracts an `int32` 580 and 650 ms (medians of nine, on a busy machine).
A refusal that comes from such an operation shows its operands, and a line of the checks' module in place of the job's.
