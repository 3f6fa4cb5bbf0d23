# loss-1012: Retention deleted records whose time was a mark for "none"

**Found by** an independent tester (a model).

**How it showed.** Records with 0 or -1 in an `int` column were deleted within a second of setting a rule, while 1 got the rule refused.

**Cause.** [We had reasoned](../retention.md) that zero and less are long ago in every unit. That asks whether the unit is right, and not whether the value is a time at all. A `timestamp` was never checked, though
`1970-01-01`, `1899-12-30` and `0001-01-01` are the same marks in other languages, and seconds that were read as milliseconds land in January 1970.

**Fix.** The check has no lower end, and covers timestamps before 1980. `--oldest-year` takes years from 1, and vouches for what lies in or after its year. A stored rule pauses when it meets such a value, as for any other.

| option | why not |
|---|---|
| a list of marks | every language has its own |
| let such records live, as None does | then real times before 1970 would never expire, in silence, and each stored expiry would need a lower end |
| nine years for timestamps too, as for an `int` | that limit is for counts from another origin. It would ask about every ordinary ten-year rule |

A mark from 1980 on, such as `2000-01-01`, cannot be told from a time.

**Tests.** `test_a_mark_for_no_time_is_not_taken_for_old`, and the case 0 of `test_a_rule_pauses_while_it_would_delete_what_is_not_a_time`.
`test_a_unit_that_would_expire_every_record_is_refused` had 0 for its old record, and now has a time 100 days ago.

**Cost.** An expiry on a timestamp now reads the blocks whose statistics allow a time before 1980, which are none in an ordinary table.

**Later marks, weighed again after 0.6.** A table whose `2000-01-01` is a mark and one whose `2000-01-01` is a date hold the same bytes, so every rule treats them alike. To show what the first expiry would delete, and ask, would ask of every
rule that has anything to delete, and would miss a mark that is written later. To refuse a value that many records share would refuse every column of dates. The same holds for one machine whose clock shares its client's error: there is no third clock to ask.
