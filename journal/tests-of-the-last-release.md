# The tests of release 0.2, on this build

To learn whether programs that were written for 0.2 still work, its own tests of the system and the client (4de5d71, unchanged, with its documents' examples) ran
against the program and the client of 801983a. 581 passed and 27 failed. Each failure was traced, and none is an unmeant change for users.

| tests | why they fail |
|--:|---|
| 6 | Their stand-in for a node lacks a route that the client now asks before its first write. |
| 6 | They want the loader to assume a meaning, cut nanoseconds or drop two columns for one `--ignore`, or they want an old message. The changelog has the steps. |
| 5 | The sandbox's tests got past the guards through [hole-7](bugs/hole-7-posing-as-an-import.md). |
| 3 | They want a refusal, and the job now gets its answer. |
| 3 | They want a retried `save` to drop the table of its first attempt, which was [loss-1](bugs/loss-1-a-failed-save-drops-others-writes.md). |
| 2 | They compare a message, or the list of settings, word for word. |
| 1 | It wants `drain` to end a running job. A drain [now waits](bugs/bug-drain-lost-jobs.md). |
| 1 | It is [test-1](bugs/test-1-costs-depend-on-earlier-jobs.md), which failed on 0.2 too. |
