# hang-833: A broker that dies stalls the other brokers' partitions once

**Found by** a model, while it measured [hang-692](hang-692-a-dead-broker-stalled-the-others.md). 0.4 does not have it.

**How it showed.** Sound partitions stood still for 5.1 s. No record was lost.

**Cause.** A stream has one reader, which waits for its look at a partition whose broker has answered before (`KafkaVerifier::read`).

**Fix.** The look need not stay open, as was first thought. After four times the longest wait that the connection has had, and at least 0.5 s, the partition is put back: its records of this reading are dropped, and its cursor returns to the last verified offset.
It is then hailed without waiting, as a broker that was down from the start is. Nothing unverified commits, so a wrong guess costs only a fetch, and it multiplies the patience by four.
A fixed patience was rejected: each new connection to a slow broker would waste its first readings, and one with a stopped partition is made anew every 10 s.

**Test.** `test_a_broker_that_dies_holds_up_no_other_partition` in `test_stream_doubts.py`.

**Left.** The others still wait that half second. They wait 5 s if the broker dies in the middle of a reply, or before the connection's first look.
