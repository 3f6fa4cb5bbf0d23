# wrong-2292: `to_pandas` of a frame dropped labels that are whole numbers

**Found by** an independent tester (a model).

**How it showed.** Counts by year came under 0 and 1.

**Cause.** It used the rule for loads, which leaves such an index out.

**Fix.** An unnamed index becomes `key`, as a series's does, unless it counts the rows from 0.

**Tests.** `test_a_series_or_frame_in_a_result_keeps_its_labels_and_values`.
