# `--header-line` takes the first record of a later file that has no header

**Found by** an independent tester (a model).

**How it shows.** `split` leaves the header in the first part alone. A load of the parts with `--line-column` asks for `--header-line 1`, and quotes the first part's true header.
With that option it ends with status 0 and 4 of 5 records. The second part's first record has become the columns `c2026_01_03`, `cy` and `c7`, which hold its other records.

**Cause.** The option holds for every file, and turns off `check_nothing_is_lost` (`cli/load/header.cpp`) in each. Release 0.5 did the same when it was given, but did not ask for it at the first part,
and stopped at the second with "this looks like a record as much as a header". Since [file-24](file-24-a-first-record-taken-for-the-header.md) was fixed, such a load needs the option, and so never gets that check.

**Fix.** With that option, a load stops at a later file whose header has no name that the table, an earlier file or an option knows.

**Test.** `test_agreeing_to_one_header_takes_no_record_of_a_later_file` in `tests/system/test_load_headers.py`.
