# Reports whose totals, remarks or second tables loaded

An independent tester (a model) found these with new files. Each loaded with status 0.

| how it showed | cause | fix |
|---|---|---|
| following the advice for a remark loaded the `Total` above it | any list of lines switched off the search for totals | only lines that hold sums do. Messages list all lines, and lines go with `skip` or `load` |
| `Total,CHF 11.00`, `Total,3:45` | an amount that is no number counted as the row's own text | not in a column where every record has digits |
| a dated total that is a cent off; pandas' `All`; `,,12` above a remark | rounding needed a row without text, and a row without the word had to be last | a last row of the bare word may be rounded, and remarks may follow the last row |
| subtotals above their groups, or without a word | only the rows above were added up, subtotals included | the first three such rows are compared with their groups, and an outer total with half of the sum. Both stop the load |
| `Sales 2026` was merged into `Sales 2025`, and the record `Store 2,,` dropped | any number in a title was a page number | only one directly after a word for page is |
| a header in quotes below an export was a record | `export` wrote a record of the columns' names the same way | it leaves that record's first field bare |
| `NULL` became three bytes | it is valid base64 | without quotes it is None, as in other columns |
| a folder `year=2026` above another folder gave None | it counted only if the files differed in it | it also counts if the table has that column |

The same tester found sound files that were refused: records below a title such as `Date:,2026-01-31`, a blank line after every row, and pandas' unnamed index above text. They load again.

**Undone.** Taking any row of only numbers and gaps for possible totals, wherever it is. A second tester found that this refused 1% of plain files of small numbers, and it made the first reading of such a file five times as long.

[A stronger test](file-26-totals-without-a-word.md) came later, as did [the rules for `Bob,,` above a repeated header](file-27-second-headers-and-titles.md).

**Tests.** `test_load_totals.py`, `test_load_headers.py`, `test_load_columns.py` and `test_frames.py` in `tests/system`.

**Cost.** A list of lines takes one more reading of the file.

## A total that leaves out a row

An independent tester (a model) found that one voided sale or opening balance made all later `Daily total` rows load, since a group began only after a total that added up. Now a labelled row is also tried against the rows since
the last labelled miss. If it is their exact sum, of two terms and three digits, both stop the load (`test_a_total_that_leaves_out_a_row_hides_no_others`).

## A total below a row such as `Gross Profit`

That row has no word for a total and lies inside the next group, whose total then missed and loaded. We had held that trying every row as a group's start would match plain files by chance. An independent reviewer (a model) pointed out
that only rows with a word for a total need be tried, and plain files have few.

Such a row now stops the load if it is the exact sum of a run of up to 1,000 rows just above. Chance matches one in about as many tries as the mean term is large, so:

| the row | must match |
|---|---|
| has a number of three digits or more | in that column, over two rows or more |
| has no text of its own | in all its numbers outside the key; or in all over one row, if each has three digits |

A label that comes often and seldom matches, as `Colgate Total` does, is still a record's name. Only a match of three digits counts against that.

The [6,000 plain files](file-26-totals-without-a-word.md) of the earlier trial have no such word, so this rule cannot stop them. A new trial had 1,200 files of 4 to 300 rows, and 765 of them had shops such as `Total Wine` and `Dim Sum`:

| amounts | files with such names | stopped before | stopped now |
|---|--:|--:|--:|
| 1 to 20 | 252 | 1 | 2 |
| 1 to 2,000 | 257 | 0 | 0 |
| 0.01 to 99.98 | 256 | 0 | 0 |

**Test.** `test_a_total_of_any_run_of_rows_stops_the_load`. `Gross Profit` itself is [loaded as it is written](file-26-totals-without-a-word.md).
