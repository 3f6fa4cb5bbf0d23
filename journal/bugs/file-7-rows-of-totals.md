# Rows of totals that were loaded

An independent tester (a model) found that `Total amount,,11` was loaded as a record even with `--totals skip`, so that sums doubled. So was `Total,11` without the option, as it has no empty field.

The label had to be one of seven words. Matching more labels alone would make `--totals skip` drop a firm called Total Energies, which is worse. So a label now only raises the question, and arithmetic answers it: the row
is totals if it holds the sum of the rows since the start or since earlier totals. Skipped rows are named. [Which rows are skipped](file-20-totals-and-records.md) was narrowed later.

`tests/system/test_load_totals.py` shows it. Sums need the rows in order, so a file with such a row is read once more on one thread: 2.1 to 2.6 s for 0.6 to 0.7 s on 2 million rows (`--dry-run`, three cores of a busy machine, three runs each). `--totals load` spares that.
