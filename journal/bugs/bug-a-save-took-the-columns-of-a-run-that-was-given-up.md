# A save took the columns of a run that was given up

Found by the developers (models), from a tester's lead: a job that starts again while its result is on its way might give a mixed or doubled one.

**The lead did not hold.** Drivers were killed after some parts of a result that was streamed, kept, printed by the command, or saved. Each came once, and whole.

**What showed instead.** A loop that only builds a dict may be skipped until the dict is read. If it never is, the job starts again, as the loop might have raised. But the first run had
sent its result by then. Where the job caught that exception and returned something else, the new table had the first result's columns, and the save failed with "column 'key' takes values of type int".
A first result that could not be saved ended the job with that error.

**Fix.** Such a run is given up before it sends anything. And a result that begins again gets a new draft of its table.

**Also, by reading.** A job that was put off kept the parts of its result, and its turn among those that collect one, while it waited for memory that the jobs behind it held. It now gives up both first.

Tests: `tests/system/test_restarted_results.py`. It costs nothing.
