# loss-1929: `set_retention("ts", 90)` kept 90 seconds

**Found by** an independent tester (a model).

**How it showed.** It deleted all of 1,000 records, none older than 42 days, at once. The command refuses `--keep 90`.

**Cause.** A number was taken for seconds, which only the docstring said. `unit=` reads as that number's, and is the column's.

**Fix.** Only a `timedelta` is taken. A tag's `keep` had the same trap, and ends the only hold on old records, so it takes only a `timedelta` too. HTTP's member is called `keep_seconds`.

**Tests.** `test_a_period_without_a_unit_sets_no_rule` in `tests/system/test_table_commands.py`.
