# Exports that did not load again

An independent tester (a model) found that records of an exported CSV were taken for totals or headers, and its numbers for ambiguous ones. `--plain` also turned empty text into None, and rewrote dates.

The export marked the text that the loader might mistake, by a copy of the loader's rules that lagged behind them. A row without text cannot be marked at all.
Now the header has quotes around all names but the last, which no reader of CSV notices. In such a file a row that quotes all its words is a record, and quoted fields are text. Rows that somebody adds get the usual checks.

Trusting every file that quotes just its text was rejected, since R and pandas write totals that way. So was a marked header or another line end, which other readers would see.
A file of one column has no such sign. It writes 1.085 as `1085E-3`, and `--plain` fails where text would change.

`tests/system/test_exports.py` and `test_round_trips.py` show it. The first reading of an export of 2 million rows took 0.5 s for 0.8 s (`--dry-run`, three runs each in turn).
