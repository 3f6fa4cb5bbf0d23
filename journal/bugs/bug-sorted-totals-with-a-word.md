# Rows of `Total` loaded if they were sorted among the records

**Found by** an independent tester (a model).

**How it showed.** After `ORDER BY`, `Total` lay between Texas and Utah, and loaded as a record. So did subtotals in a block at the end, a `Total` below an `Average`, and German Excel's `Nord Ergebnis`.

**Cause.** A row with the word was compared only with the runs of rows next to it. Only [totals without a word](file-26-totals-without-a-word.md) were looked for in any order.

**Fix.** That search also takes the rows with such a word in a column for its totals. The word is evidence, so 6 bits will do for 14, and the sums may differ by a ten-thousandth. The bare word with three digits also stops the load if it is the sum
of all but the last one to four rows. Only their lines leave these sorted rows out.

**Still open,** under file-26. Making `Ergebnis` such a word was undone: another tester (a model) showed that it is an everyday value, which stopped plain files and let `--totals skip` drop a record.
Sorted totals in a file of over 10,000 rows would take another reading of every file that has a firm called Total. Small rounded ones, as 26 for 25, are like a record's numbers. `Source: ONS,,` directly below the table is like a record with gaps.

**Cost.** A file of up to 10,000 rows in which a record has such a word is read once more. Of 4,000 random plain files of 3 to 200 rows with such a firm among a few, 201 are refused for 200.

**Tests.** `test_totals_with_a_word_may_be_sorted_anywhere` and those below it in `tests/system/test_load_totals.py`.
