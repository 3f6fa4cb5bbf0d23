# hole-554: A user could push their job on a chosen table out of the audit record

Found by an independent tester (a model), with 1,001 jobs on combinations of ten tables, one on the chosen table, and a flood.

**Cause.** Each combination was an account, and all past the first 1,000 shared one. Made-up names in refusals, or tables that were made and dropped, would do as well.

**Fix.** An event notes which of its tables another user made. Such events have a share apart, with an account for each table, which the user cannot multiply.
One on several counts for the table that has least. Raising the limit would not help, as shares then fall below one line.

**Cost.** Thinning reads the record once more, off the event loop, and each event walks the list of tables. Neither was timed.

**Test.** `test_a_flood_under_many_names_leaves_the_events_on_others_tables`.
