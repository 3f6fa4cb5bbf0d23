# hang-730: A killed restore of several tables held up a purge

Found by an independent tester (a model). A restore of `people` and `orders` was killed, and `people` was restored alone. Its purge waited for all of `load_timeout`, 30 min, where 30 s are promised.

**Cause.** A draft is discarded as a whole, but only its purged namesake had the short timeout. Any other table of the draft, or an open load into one, kept it for the long one.

**Fix.** All tables and loads of a draft that a purge waits for have the short timeout.

**Test.** `test_purge_waits.py`: `test_a_dead_draft_of_several_tables_is_hurried_as_a_whole`.

**Cost.** A live restore that stages nothing into one of its open loads for 30 s is abandoned if a purge waits for its draft.
