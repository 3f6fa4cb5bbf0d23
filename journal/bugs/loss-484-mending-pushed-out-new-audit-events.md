# loss-484: Mending a full audit record pushed out its newest events

Suspected from reading, and shown by an independent tester (a model): after a restart, 86 to 153 of the newest 300 events were on one node only.

**Cause.** Within a day, thinning took lines by their place in the files. The mender appends old ones last.

**Fix.** A further pass finds the oldest lines of each share by their times.

**Cost.** Thinning reads the files once more, off the node's thread. That was not timed. A restart still sends a full record's thinned lines again, which are then the first to go.

**Test.** `test_audit_bounds.py`: `test_a_full_record_loses_its_oldest_events_whatever_their_order_on_disk`.
