# hang-692: A dead broker kept stalling the other brokers' partitions

**Found by** a model that tested the streams. No release had it.

**How it showed.** While one broker was down, sound partitions stood still for 5 s in about every 17.

**Cause.** A reader waits for its look at a quiet partition, and connects anew 10 s after a stop. So it waited out the dead broker on every connection.

**Fix.** It waits only for a partition whose broker has answered on this connection. For another it leaves a fetch open, goes on, and reports the silence after the same 5 s.

**Test.** `test_a_dead_broker_holds_up_no_other_partition` in `test_stream_doubts.py`.

**Cost.** The look that is under way when a broker dies still takes 5 s. That is left of the price of noticing a partition that is out of reach, which 0.4 did not.
Records were sent one at a time for 60 s after one of two mock brokers was stopped. One run each on one node; three nodes gave the same.

| build | records | waits of over 1 s |
|---|--:|---|
| 0.4 | 569 | none |
| before | 361 | four of 5.1 s, two of 1.0 s |
| after | 499 | one of 5.1 s, and 1.0 s at each new connection |
