# `--totals skip` left out a record whose id was 3

Found by an independent tester (a model), in one of about 3,850 random files. Release 0.2 kept the record.

**How it showed.** `3,,Tea,Total` below the records 1 and 2 was left out, with a note that named its line.

A second tester found the same of `10002,,Total` below the id 10001, which passed for a rounded sum.

**Cause.** Nothing told an id from an amount, so an id that happened to be the sum of those above showed the row to be totals.

**Fix.** A sum in a column of the key puts the row in doubt, unless another column adds up several rows too. **Cost.** Totals of only the key's columns must be named by their lines.

**What failed.** Two guesses at what an id is, each broken by a new tester and undone. Doubting numbers that count on, as 4, 8, 12, stopped 24 of 60 random reports with subtotals.
Doubting a first field that is one more than the last stopped 13 of 20 whose amounts come first, and missed a record that also had a year.

**Tests.** `test_no_record_is_left_out_for_its_key`, which fails without the fix, and `test_a_subtotal_may_count_on_from_its_group`, which fails with either guess.

**Left (file-67).** Ids that are not in the key, which nothing tells from amounts. `test_an_id_that_is_the_sum_of_those_above_it` is an expected failure.
