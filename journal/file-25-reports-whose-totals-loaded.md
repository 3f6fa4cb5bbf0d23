# Reports whose totals, remarks or second tables loaded

An independent tester (a model) found these with new files. Each loaded with status 0.

| how it showed | cause | fix |
|---|---|---|
| following the advice for a remark loaded the `Total` above it | any list of lines switched off the search for totals | only lines that hold sums do. Messages list all lines, and lines go with `skip` or `load` |
| `Total,CHF 11.00`, `Total,3:45` | an amount that is no number counted as the row's own text | not in a column where every record has digits |
| a dated total that is a cent off; pandas' `All`; `,,12` above a remark | rounding needed a row without text, and a row without the word had to be last | both limits are gone |
| subtotals above their groups, or without a word | only the rows above were added up, subtotals included | the first row is compared with its group, and an outer total with half of the sum. Both stop the load |
| `Sales 2026` was merged into `Sales 2025`, and the record `Store 2,,` dropped | any number in a title was a page number | only one after a word for page is |
| a header in quotes below an export was a record | `export` wrote a record of the columns' names the same way | it leaves that record's first field bare |
| `NULL` became three bytes | it is valid base64 | without quotes it is None, as in other columns |
| a folder `year=2026` above another folder gave None | it counted only if the files differed in it | it also counts if the table has that column |

The same tester found sound files that were refused: records below a title such as `Date:,2026-01-31`, a blank line after every row, and pandas' unnamed index above text. They load again.

**Not changed.** `Bob,,` just above a repeated header still stops the load, since the title `June,,` looks the same. `--second-header skip` leaves out a record that equals the file's title, as it says.

**Tests.** `test_load_totals.py`, `test_load_headers.py`, `test_load_columns.py` and `test_frames.py` in `tests/system`.

**Cost.** A file with a row of only numbers after an empty first field is read a third time, on one thread, and a list of lines takes one more reading.
With 2 million such rows, `--dry-run` took 1.8 to 2.6 s, and with their first field filled 0.4 to 0.5 s (three cores of a busy machine, three runs each in turn).
