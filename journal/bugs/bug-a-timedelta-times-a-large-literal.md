# A timedelta times a large literal wrapped round

**Found by** `random_operations.py`, which was written for the audit of [rewrites](../../docs/internals/rewrites.md).

**How it showed.** In native code `gap * 2**53` gave a wrong timedelta, and no `OverflowError`.

**Cause.** A product with a literal of over 40 bits is made three words wide, for hashes. The timedelta took its lowest word.

**Fix.** A product that leaves one word gives the record up. No other caller takes the word of a result that can be wide.

**Tests.** `near/types.txt`. The generator nests operations on ints, floats, text, formats, Decimals and times, on a table of edge values. Of its first 41,000 jobs 9 were wrong, all for this reason.

**Cost.** None.
