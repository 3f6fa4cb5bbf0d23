# A library call's keyword argument hid its value

**Found by** an independent tester (a model), reading the code.

**How it showed.** Changes made through `enumerate(iterable=bands)` were lost, and `round(number=x)` was taken for None.

**Cause.** The inference looked for such arguments by position only. An argument that it did not find was the empty value, which passes every test of type and aliases nothing.

**Fix.** The inference of a function that works on containers refuses any keyword that it does not follow. Such a call is left to the driver.

**Test.** `tests/differential/language/near/types.txt`.
