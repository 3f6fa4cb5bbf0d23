# A search through a slice of a group found nothing

**Found by** the developers (models), while trying awkward spellings of ordinary jobs.

**How it showed.** In a `groupby` loop, `next(u for u in rows[i + 1 : i + 3] if ...)` on `rows = list(group)` found nothing.

**Cause.** An outer assignment overwrote the flag that said the copy was needed whole, so the group was streamed.

**Fix.** The flag is only ever cleared.

**Test.** `tests/differential/language/near/timing.txt`.

**Cost.** None.
