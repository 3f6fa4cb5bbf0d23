# `--totals skip` left out a record whose id was 3

Found by an independent tester (a model), in one of about 3,850 random files. Release 0.2 kept the record.

**How it showed.** `3,,Tea,Total` below the records 1 and 2 was left out, with a note that named its line.

A second tester found the same of `10002,,Total` below the id 10001, which passed for a rounded sum.

**Cause.** Nothing told an id from an amount, so an id that happened to be the sum of those above showed the row to be totals.

**Fix.** A first field that is one more than the last record's may be an id, and puts the row in doubt. **Cost.** Such a row of real totals must be named by its line.

**What failed.** The first fix doubted any row whose numbers count on, as 4, 8, 12. That stopped 24 of 60 random reports with subtotals, and was undone.

**Tests.** Two cases of `test_skipping_totals_drops_no_record`, which fail without the fix, and `test_a_subtotal_may_count_on_from_its_group`, which fails with the first.

**Left (file-67).** Ids that do not count by one, or are not in the first column. `test_an_id_that_is_the_sum_of_those_above_it` is an expected failure. The finder of totals does not know the key's columns; telling it was not tried.
