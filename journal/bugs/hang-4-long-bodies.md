# Long bodies hung the analysis, or overflowed a decoder

**Found by** an independent tester (a model), reading the code.

**How it showed.** `for month in range(36): owed += owed * 0.01` never started. A chain of 200 `elif`s gave `Internal`, and one of 20,000 `or`s a
segmentation fault.

**Cause.** Terms share their parts, but were walked as trees, which double with each such step. A program's blocks could nest more deeply than a
decoder allows, or than the stack.

**Fix.** The walk over a piece's registers remembers them, and a term of over 2,000 nodes is opaque or gets no fold. The lowering stops at a depth of
600. A loop that nests over 180 deep, before or after planning, runs in the driver, and the receipt says why.

**Test.** `test_a_value_that_is_used_twice_in_each_of_many_steps` and the two tests of long chains in `test_conditions.py`.

**Cost.** Chains of 180 to 199 tests ran in pieces, in Python, and now run in the driver.

**Tried.** Checking only the finished plan left a `match` of 3,000 cases in the simplifier for over a minute.
