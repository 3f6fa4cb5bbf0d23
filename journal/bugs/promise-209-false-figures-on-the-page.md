# promise-209: The operators' page says what is false

Found by an independent tester (a model), in a browser. `tests/system/test_web_page_figures.py` has a test for each row. All were expected failures before the fix.

| how it showed | cause | fix |
|---|---|---|
| A user whose job ran until its timeout had less processor time than one with a tiny job | time was taken from receipts, at a job's end | each node counts its pieces and drivers as they run (`jobs/usage.h`) |
| A user's running job was not counted once another user had submitted 70 | the page counted its list of 50 jobs | nodes count them, and the list says when it is cut |
| With an administrator's own token and no majority of the log, the live node seemed not to answer | the node waited 30 s to confirm the token, and so did the page | the page gives the node 3 s, and shows its answer, without links to nodes that may be dead |
| A dead node's users and totals vanished without a word | the page ignored `silent` | each section says that it is incomplete |
| A line that took one record with `next` got the time of all later work | reading was timed for as long as the iterator lived | it is timed until the last record that was asked for, to within 64 |
| An early round of 1,201 was called the latest | the list of shares was cut to the earliest 4,000 | it keeps the latest |
| A job that timed out in a costly loop was given an earlier, cheap loop's cost | the message gave the cost of all pieces that had ended | it gives that of the last loop, if any of its pieces ended |

A stopped piece's process reports nothing, so it counts by the time for which it had a worker. On a starved machine that is more than its processor time.

The test of rounds gave 1,200 rounds 8 s. It now waits until the page lists the last one, cancels the job and checks the order, so that it times nothing. To wait for the job's progress failed now and then, as that may show reading in order instead.

**Cost.** Two updates of small maps for each piece, and a look at the clock for every 64 records that the driver reads. It was not timed.
