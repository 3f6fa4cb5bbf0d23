# hole-2280: Purging a namesake emptied the audit's parameters

**Found by** an independent tester (a model), in the fix of [hole-1965](hole-1965-erased-keys-outside-the-records.md), before its release.

**How it showed.** A user with no rights made a table under the name of a dropped one, and purged it. Every earlier job on the dropped table lost its parameters, for good.

**Cause.** Events were matched to a purge by the table's name alone.

**Fix.** A purge covers only jobs from its table's creation on. So the purge of a restored table leaves those from before the restore, and says that the record still has parameters.

**Test.** `test_purging_a_namesake_does_not_hide_what_was_asked_of_a_dropped_table`.
