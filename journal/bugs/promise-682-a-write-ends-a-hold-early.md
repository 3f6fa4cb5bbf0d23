# promise-682: A write from Python ended a save's hold after 0.3 s

Found by a model, by reading.

**How it showed.** With the node of a delete by prefix paused, writes among its keys went on after 0.3 s, where 2 s are promised. A save whose last check takes longer could starve.

**Cause.** A write waits for at most half of its timeout, and the client gives its first attempt 0.6 s, so as to leave a dead node quickly.

**Fix.** Such an attempt says that its client has more time. It then gets `Unavailable` in place of ending the hold, and the client gives the next one the rest of 4 s. A longer first attempt would have slowed every failover.

**Tests.** `tests/ingest/holds_test.cpp`, and `test_a_write_that_a_save_holds_up_gets_the_time_to_wait_for_it`, which failed with the earlier client.

**Cost.** Behind a stuck save, a write from Python waits 2 s.
