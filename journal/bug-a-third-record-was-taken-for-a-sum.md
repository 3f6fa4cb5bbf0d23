# `--totals skip` left out a record whose id was 3

Found by an independent tester (a model), in one of about 3,850 random files. Release 0.2 kept the record.

**How it showed.** `3,,Tea,Total` below the records 1 and 2 was left out, with a note that named its line.

**Cause.** Numbers that count on, as 1, 2, 3, put a row in doubt only if another of its numbers was a sum too.

**Fix.** They always do, unless the word leads the row. **Test.** A case of `test_skipping_totals_drops_no_record`, which fails without the fix. **Cost.** Such a row of real totals must be named by its line.
