# wrong-2129: Three forms of text loaded wrongly, though their siblings stopped the load

**Found by** an independent tester (a model).

**How it showed.** In one column, an SQL shell's ruled line and `(2 rows affected)` were records. `9:00-11` was a time at an offset. A total loaded below a header of two names with only the first in quotes.

**Cause.** Ruled lines needed two columns, a span needed a colon, and that header passed for an export's.

**Fix.** One column asks at a ruled line below its header and at a count of rows. Any negative offset that is joined to a time without seconds may be a span. At first one after a space was too, which stopped plain files with `14:05 -0500`. Two columns with an export's header ask at a known word that holds the exact sum, so such an export needs `--totals load`.

**Tests.** `test_what_an_sql_shell_writes_around_one_column`, `test_a_total_below_one_quoted_name` and `test_a_slot_of_time_is_not_taken_for_an_offset`.
