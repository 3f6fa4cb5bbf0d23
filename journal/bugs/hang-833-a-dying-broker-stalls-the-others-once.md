# hang-833: A broker that dies stalls the other brokers' partitions once

**Found by** a model, while it measured [hang-692](hang-692-a-dead-broker-stalled-the-others.md). 0.4 does not have it.

**How it showed.** Sound partitions stood still for 5.1 s. No record was lost.

**Cause.** A stream has one reader, which waits for its look at a partition whose broker has answered before (`KafkaVerifier::read`).

**Fix.** Open, and none was tried. The look would have to stay open over several readings. It is also what notices a topic that was made anew, so a mistake there would lose records.

**Test.** `test_a_broker_that_dies_holds_up_no_other_partition` in `test_stream_doubts.py` is an expected failure, which depends on a race.
