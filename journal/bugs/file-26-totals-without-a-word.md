# Totals without a word, and ruled lines

**Found by** an independent tester (a model).

**How it showed.** The subtotals of a `ROLLUP` loaded as records unless the file ended with a grand total, so sums doubled. A ruled line such as `,,-----` loaded too, and made its column text.

**Cause.** Only a word, or the last place in the file, made a row a suspect. [An earlier fix](file-25-reports-whose-totals-loaded.md) judged each row with a gap by itself, and refused 1% of plain files.

**Fix.** `bare_totals.cpp` judges all rows with the same gap together. They cut the file into groups, and most must hold the sum of the group on the same side. Each sum counts by the digits that it has hit and by its
terms, each miss counts against, and 9 bits stop the load. These rows are never dropped by `--totals skip`, only by their lines. A ruled line stops the load, and `--totals skip` leaves it out.

**Trial.** 6,000 plain files of 4 to 300 rows, with small numbers, price lists and up to 30% gaps, and 500 rollups of two to five groups:

| rule | plain files that it refused | rollups that loaded |
|---|--:|--:|
| before | 0 | 384 |
| digits and terms alone | 24 | 14 |
| two terms count at most 6 bits, a row with as many other numbers at most 4, and a gap among fractions is no sign | 2 | 13 |

All but one of the 24 had a price such as 14.98 beside 9.99 and 4.99.

The same trial showed that the older rule for a last row that holds half of the sum refused 12 plain files. Without a word it now takes four terms, no text, and half of the row's numbers.

**Still open.** The 13 have a few groups of one row or of tiny numbers, as `N,,15` above 6 and 9, which plain files have as often. Subtotals are also missed if the first 10,000 rows show too few of them.

**Tests.** `test_totals_without_a_word` and those below it in `tests/system/test_load_totals.py`.

**Cost.** A file with gaps has up to 10,000 rows read once more, and most plain ones show within the first thousand that they have no totals. The first reading of 2 million rows took 0.64 to 0.69 s for 0.62 to 0.72 s
(`--dry-run`, three cores of a busy machine, three runs each in turn).

## Rounded, sorted, and payments

Another independent tester (a model) found three more.

| how it showed | cause | fix |
|---|---|---|
| a card's payments and a journal's credits were refused as totals | only the gap and the numbers counted | a row with two words or dates that its group lacks is a miss. One may be an unknown word for a total |
| 7 of 20 rollups of rounded amounts loaded | a total that is a cent off was a miss | one within a thousandth is a match, but no evidence |
| all rollups that were sorted by amount, or had their totals in a block, loaded | groups were runs of adjacent rows | the rows with the gap stop the load if their sum is one to four times that of the rest, they are fewer, one has 14 bits, and none has a text of its own |

In a short trial on random plain files, the same 19 were refused before and after. A file with gaps and at most 10,000 rows is now read to its end a second time. A rollup that is both rounded and sorted may still load.

## What is left

Release 0.6 called the rest a limit, as the table has every row of the file, and made the six expected failures into a test of the wrong load. But a sum over such a table is doubled in silence, and an exact sum is evidence whatever its word.
[wrong-1945](wrong-1945-totals-under-any-word.md) mends three of them. The others, and a remark that nothing sets apart, are expected failures again, in `test_a_total_stops_the_load_whatever_its_word`.
