# hole-2130: A mistyped `--ignore` loaded the column

**Found by** an independent tester (a model).

**How it showed.** `--ignore card_no` stored `card_number`, with no word.

**Cause.** Nothing recorded which words had matched, as it does for `--rename` and for Parquet.

**Fix.** A word that matches no heading and no folder stops the load. For JSON into a table that exists it is a note, since records may lack a member.

**Tests.** `test_an_ignore_that_matches_nothing_stops_the_load`.
