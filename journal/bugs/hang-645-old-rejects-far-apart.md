# hang-645: A long topic could not be read again with its own table of rejects

**Found by** an independent tester (a model). No release had it.

**How it showed.** With one reject near each end of a topic of 2 GB, every `stream add` timed out.

**Cause.** The check that promise-568 added read every message from the first reject to the last.

**Fix.** After 4 MiB without a reject, it seeks to the next one. Rejects that are themselves too many to read in time remain, as hang-648.

**Test.** `test_old_rejects_are_checked_without_reading_all_between_them` in `test_stream_doubts.py`.

**Cost.** In one run, the tester's case took 0.4 s and fetched 5 MiB. The tester measured 0.1 s on 0.4, which checks nothing.
