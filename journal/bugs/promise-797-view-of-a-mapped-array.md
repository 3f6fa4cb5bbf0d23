# promise-797: A plain view of a mapped array could not be sent

**Found by** an independent tester (a model).

**How it showed.** "cannot set WRITEABLE flag to True of this array". 0.4 answered.

**Cause.** The mapped base arrives writable over `bytes`, and NumPy refuses to set that flag again.

**Fix.** The flag is set only where it must change.

**Test.** `test_a_view_of_a_mapped_array_is_sent`.

**Cost.** None.
