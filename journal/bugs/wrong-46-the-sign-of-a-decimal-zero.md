# Subtracting an int zero lost the sign of a Decimal zero

**Found by** the audit of [rewrites](../../docs/internals/rewrites.md), reading the proofs of sums.

**How it showed.** `left -= 0` gave `Decimal('0')` for `Decimal('-0')`, from a negative zero, or from any zero under `ROUND_FLOOR`.

**Cause.** A subtraction becomes the addition of the negated operand, and an int has no negative zero. Only the float `-0.0` was checked for.

**Fix.** The driver and the later stages check for both. Under `ROUND_FLOOR`, a sum that subtracts ints and is not all ints runs in the driver.

**Tests.** `near/types.txt`.

**Cost.** Those loops are sequential.
