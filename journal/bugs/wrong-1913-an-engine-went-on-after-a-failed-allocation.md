# wrong-1913: An engine went on after an allocation had failed in it

**Found by** an independent tester (a model), on nodes of 1 GiB.

**How it showed.** A set of 2,178,000 keys had 81,400, with no error. Other loops crashed their worker.

**Cause.** Compiled code cannot be unwound, so its helpers turn exceptions into "give this record up". They did that with `std::bad_alloc` too, as "CPython will meet it too". The same engine was then started again. But `KeyIndex::allocate` had emptied its list of used entries, so `clear` left the old ones in place, and every key counted as seen. `AtomSet::rebuild` and `Addends::grow` were left with freed arrays.

**Options.**

| option | |
|---|---|
| make each structure safe against exceptions | three were broken already, and each new one would have to be right |
| make a new engine, and go on in the piece | it would meet the same limit, and the piece would never be cut smaller |
| **end the piece** | chosen. The worker is not kept, and the piece is cut smaller or the job starts again with less in memory, as for any other lack of memory |

**Fix.** A helper that meets `bad_alloc` spoils the `Machine`. No helper does anything after that, and the engine throws once the kernel has returned. A sealed dict, which swallowed every exception, does the same.
Int addends are now also totalled when their buffer is full. Before, a count in an inner loop took 12 bytes for each turn of a block of 2,048 records.

**Test.** `test_failed_allocations.py` fails each C++ allocation of a piece in turn, for twelve loops in both engines. The piece must end for lack of memory each time. With the old helpers all twelve native cases fail. It also found [hang-2210](hang-2210-a-hash-table-that-failed-to-grow.md). It does not fail CPython's own allocations.

**Cost.** One test of a flag in each helper. A piece that used to get by in the Python engine after such a failure is now run again.
