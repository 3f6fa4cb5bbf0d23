# Records taken for totals, and totals for records

An independent tester (a model) found that `--totals skip` dropped records such as `Total Wine,,7`, that a merchant called Total stopped a load, and that `11,Total` loaded as a record.

One finding served both to stop a load and to drop a row, and any empty field counted as a sign. Sums were looked for only to the right of a word in the first four cells.

Dropping now takes more than stopping. The row must add up and have no text or key of its own, and either lack what every record of the file has, or belong to a file that ends or begins with totals. Anything between stops
the load with or without `skip`. A file with both a doubtful record and true totals had no option that settled it, so `--totals` takes lines. A gap counts only in a column where no record has one, and 1, 2, 3 is no sum.

What stays undecidable is a last row such as `Total,11` below 5 and 6. Without an option the load stops at that line. `--totals skip` drops it and names it, unless a record of the file has the bare word too.
Asking for its line always would stop the commonest report of two columns.

`tests/system/test_load_totals.py` shows it, and so do the random reports of `test_round_trips.py`. The price is a second try, with the lines, for totals such as `TOTAL EUR,all,11.5`.
The first reading of 2 million rows took 0.7 to 1.3 s for 0.6 to 0.8 s, and with a row of totals 2.0 to 2.8 s for 1.9 to 2.1 s (`--dry-run`, three cores of a busy machine, three runs each in turn).
