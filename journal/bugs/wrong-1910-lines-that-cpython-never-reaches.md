# wrong-1910: Lines that CPython never reaches are logged, and real ones are lost at a timeout

**Found by** an independent tester (a model).

**How it showed.** A loop that builds a large dict divided by zero at one record, but was put off. The job went on to log "every record is valid", and the client's handlers got that, before the job started again and raised.
And after such a loop that did not fail, no line was shown until the dict was read. At a timeout all were lost, even those from before the loop.

**Cause.** Lines were sent only while the ledger of assumptions was empty. It took an entry out before it ran its check, so it looked empty during the last check, whose first round sent the lines. Nothing made a check before the job's end.

**Fix.** An entry stays until its check has passed, and notes how much had been printed when it was last known to hold. Lines up to there are sent at once. If later ones are waiting, the check is made before the next pass,
or at the next tick of the job's own code, which is a place where a lookup might have made it too.

Waiting a second first would spare short jobs that check, but the pass that begins meanwhile may be the one that runs into the timeout. The cost is at most one scan for each loop or sort that was put off, and only in jobs that print after it.

**Test.** `test_lines_arrive_while_a_loop_is_put_off` and `test_lines_after_a_loop_that_fails_never_arrive` in `tests/system/test_live_output.py`.
