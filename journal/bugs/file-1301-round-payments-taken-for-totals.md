# Round payments to a shop such as `Total Wine` stop a load

**Found by** an independent tester (a model).

**How it shows.** `5,2026-01-05,Total Wine,10.00` below two payments of `5.00` stops the load as a possible total, though it has its own id and date. Nothing is lost, and `--totals load` loads the file.
Each row below is 40 random files of 200 payments, three of them to that shop:

| amounts | stopped by 0.5 | stopped before this fix |
|---|--:|--:|
| any cents, with or without a sign, or whole numbers in the hundreds (three sets) | 0 | 0 |
| whole dollars, written as `27.00` | 0 | 1 |
| one of `5.00`, `10.00`, `20.00`, `25.00`, `50.00` and `100.00` | 0 | 23 |

Of files with 3% of such rows and the last kind of amounts, two of three with 300 rows stopped, and none of six with 5,000 or 50,000.

**Cause.** `sums_a_run` (`cli/load/totals.cpp`), which came with [file-25](file-25-reports-whose-totals-loaded.md), takes a match of three digits to be beyond chance. `is_long` counts the zeros of `10.00` too.
That rule's trial had no round amounts.

**Fix.** A row is not tried against runs if its word is in a phrase, it has a number of its own in the key and a date or text, and it is like the records in every column. Release 0.5 loaded such rows too.
Leaving out the zeros of a fraction would not do, as `100.00` is still two payments of `50.00`. Such a file that is keyed by its line numbers can still be stopped, with the option that loads it.

**Test.** `test_a_round_payment_to_a_shop_called_total_is_a_record` in `tests/system/test_load_totals.py`.
