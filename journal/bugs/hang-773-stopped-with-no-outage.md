# hang-773: A partition stopped as a new topic with no outage

**Found by** an independent tester (a model). No release had it.

**How it showed.** An emptied partition waited at a bad first record for over two minutes. After `stream change`, it asked for `stream skip`. So did a new stream whose old rejects took that long to check.

**Cause.** The time of loss-362's last sighting reached the log only after a batch's records, so never past a bad one. `stream add` took its time before the check.

**Fix.** The sighting goes ahead of the records, and `stream add` takes the time last.

**Tests.** The two that end in `is_no_outage` in `test_stream_doubts.py`.

**Cost.** A stopped partition adds an entry to the log once a minute, as an idle one does.
