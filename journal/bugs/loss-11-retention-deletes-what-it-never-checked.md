# Retention deleted records that it had never checked

Found by the project's own documents, which named the race and the counts from another year as limits. An independent tester (a model)
then showed the race on a running cluster, and saw by reading that `--keep 213504d` overflows.

**How it showed.** Under a rule in milliseconds, today's time in seconds pauses the rule. Written between the check of the column and the
expiry's commit, it was deleted. Seconds since 2001 were taken for times in the 1990s, and deleted. `--keep 213504d` set a rule of under an hour.

**Cause.** The check read one snapshot, and the expiry took everything up to its own, later, epoch. Any value after 1980 counted as a time.
Days were multiplied by 24 after the check of their range.

**Fix.** An expiry carries the snapshot that was checked, and spares later writes. An `int` over nine years old needs `--oldest-year`.
[Retention](../retention.md) has the options that were turned down. The log's saved state goes to format 2, and an expiry of format 1 keeps its meaning.

**Tests.** `Retention.RecordsExpireAtAnEpochAndTheirSpaceIsFreed`, `Formats.AnExpiryNeedsItsCheckedSnapshot`, and in `test_table_commands.py`
`test_a_count_from_another_year_is_not_taken_for_old` and `test_an_age_that_overflows_is_refused`.

**Cost.** A record that is written during a check lives until the next expiry. A stored rule that would delete an `int` over nine years old
pauses until it is set again with its year. A new rule of nine years or more is refused without one, since a tester found that it was accepted and could only
ever pause (`test_a_rule_that_could_only_pause_is_refused`). Trusting stored rules was turned down, as they would go on deleting counts from other years.
