# file-693: A partition whose recorded type was stale was refused

**Found by** a model that tested the loader. No release had it.

**How it showed.** A frame's column of times was replaced in Arrow by months, and became the partition. The load failed at `2026-01`.

**Cause.** The fix of file-202 believed the type that pandas had recorded, which can outlast its column.

**Fix.** A recorded type counts only if every folder's value is spelt as writers spell that type. So `007` is no `int`, and `1` no `bool`. Otherwise the names decide, as where nothing is recorded.

**Test.** `test_a_recorded_type_that_the_names_belie_is_passed_over` in `test_partitions.py`.

**Cost.** None.
