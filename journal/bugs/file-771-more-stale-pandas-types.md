# file-771: A stale recorded type changed a partition's values

**Found by** an independent tester (a model). No release had it.

**How it showed.** Months that had replaced dates in Arrow loaded as text. The texts `1.1` and `1.10`, which had replaced floats, loaded as one number.

**Cause.** The fix of file-693 took any name for a date, and any number for a float or a decimal.

**Fix.** A recorded date or struct says nothing. A float has no spare zero, has an exponent only as writers spell it, and keeps its value. A decimal has its recorded scale, and no words follow a time.

**What cannot be fixed ([file-774](file-774-a-partition-cast-in-arrow.md)).** Where the new values are spelt like the old type's, as after a cast of the text `9` or the float `9.0` to `int`, the folders and files are byte for byte those of the column before the cast. That was checked for text, floats and timedeltas.
So the recorded type wins, and postal codes stay text. Whole numbers with a recorded timedelta still need `types=`.

**Test.** `test_a_recorded_type_that_the_names_belie_is_passed_over` in `test_partitions.py`.

**Cost.** None.
