# Folds hid the exceptions of the Decimal context

**Found by** an independent tester (a model), reading the code.

**How it showed.** Under a `FloatOperation` trap, a maximum or a top three of Decimals with one float among them returned a value. So did a sum whose running total passed `Emax` and came back.

**Cause.** Folds order values outside CPython, and drop the losers. The test that a total is exact looked only at the precision and the rounding.

**Fix.** Under that trap, a loop that may order a Decimal and a float runs in the driver. A total must also stay within `Emin` and `Emax`, without `clamp`, or its addends are added in order.

**Tests.** `near/types.txt`.

**Cost.** Only for jobs with such a context.
