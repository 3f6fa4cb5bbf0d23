# `Q1.11` and `Q11.1` became one column, and two leads that stay open (file-66)

**Found by** an independent tester (a model).

**How it showed.** Two files with those headings gave one column.

**Cause.** Names match whatever their punctuation, also that between digits.

**Fix.** Names with as many numbers match only if those are the same.

**Test.** `test_names_whose_digits_are_parted_otherwise_are_two_columns` in `tests/system/test_load_columns.py`.

**Still open,** each with an expected failure:

- `--type COLUMN=date` leaves strings in JSON as written. They are not surveyed for the order of day and month, so they cannot be rewritten without a guess. No fix was tried.
- A payout of the same day's charges differs from a subtotal only in what its one word means, so it stops the load. The message now gives `--totals load` first, since the other advice drops rows.
