# Equal keys of different kinds were taken for different ones

**Found by** the audit of [rewrites](../../docs/internals/rewrites.md), reading `analysis/classify` and the algebra of terms.

**How it showed.** With `d[local] += x` and `d[utc] = 0` for one instant in two zones, the sum ignored the resets. A dict that began with the key `(2+0j, "a")` lost that entry's
value when the loop used `(t.k, "a")`.

**Cause.** Two slots are followed apart if their keys' kinds can never be equal, and a datetime in a zone counted as a number or a library object only. Entries are handed out by the
leading key in their tuples, and one whose part only CPython can compare was left out.

**Fix.** Library objects may equal datetimes. A dict with such an entry is not kept by leading key.

**Tests.** `near/types.txt`.

**Cost.** A loop that writes one dict at a record's time and at a constant time in a zone is now `partly` parallel.
