# `cancel` said that a retried save "had ended: queued"

Found by an independent tester (a model). It came with [the fix for cancelled saves](bug-a-cancelled-save-had-been-made.md).

**Cause.** Such a save ends only once the log has said what became of its first attempt, and the command took any state but `cancelled` for an end. So it did for a save that was committing.

**Fix.** It says that the job is ending, and how to learn the outcome. **Test.** `test_cancel_does_not_say_that_a_retried_save_had_ended`, which fails without the fix. **Cost.** None.
