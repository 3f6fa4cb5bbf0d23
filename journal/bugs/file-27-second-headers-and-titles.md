# A survey's questions loaded, and skipping dropped a record

**Found by** an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| `--second-header skip`, given for a row of units, also dropped a record that equals the title | one word settled two questions | titles have `skip-titles`, and the note names the lines |
| such a record was dropped directly above the repeated title | any number of title rows could precede a header | more than the file began with stop the load |
| a survey's row of questions loaded, and so did the row of JSON below it, even with `skip` | only the first row was tried, and only by words above numbers | a question in a column that has none, and a word among the key's codes, are signs too. It still takes two, in a row with no gap and no field like those below it. Up to four rows are tried |
| `Bob,,` above a repeated header stopped a load that 0.2 got right | the title `June,,` looks the same | it is a record if the file shows so, see below |

`skip` leaves out one row and the row of JSON. Any further row stops the load until its line is given, since a first record may have two words among numbers too.

A file that begins without a title shows that `Bob,,` is a record if it has such a record elsewhere, or another repeated header without a title. So does any file whose first records begin alike, as `A9` and `A10` do.
Without any of that, the only such row of the file stands just above a header, which a title explains better, and the load stops.

A last `Total,11` below 5 and 6 is still left out by `--totals skip`, and named. That is what the option asks for.

**Tests.** `tests/system/test_load_headers.py`, from `test_skipping_a_row_of_units_drops_no_record_that_equals_a_title` on.
