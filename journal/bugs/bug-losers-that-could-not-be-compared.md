# A sort that is cut missed the error of two losers

**Found by** the audit of [rewrites](../../docs/internals/rewrites.md), reading the handlers and the machine's operations.

**How it showed.** `sorted(pairs)[:3]` returned three pairs where CPython raises `TypeError`, because two losers tie and then have dataclasses without an order, an enum's members, a date and a
datetime, or a list and a tuple. And in native code `([1], 2) in d.items()` was false, and did not raise.

**Cause.** A sort keeps only its best if any two keys can be compared. That test took all times for one family, and any objects or sequences for comparable if their parts were. A view of
items was searched like a list.

**Fix.** Such parts must be of one kind and one class, which has an order. Only the first may be a Decimal, since a NaN raises (a tester found that). A view of items looks the key up.

**Tests.** `near/top_k.txt` and `near/types.txt`.

**Cost.** The 600 jobs of `tests/unseen` kept their modes and engines.
