# hang-632: A stream with transactions and many partitions never caught up

**Found by** an independent tester (a model). With 128 partitions, untold settings, 2,500 records a second and 10 ms for a fetch, the lag kept growing after a stop of 10 s. 0.4 caught up within 5 s.

**Cause.** loss-361's fix read the gaps of one partition after another, each with a 128th of the room for a fetch. A batch then took so long that the next was in doubt too.

**Fix.** Sixteen partitions are fetched at once, and share the whole room. Each needs a queue of its own to show its markers, so with all at once the queues would be tiny or outgrow the stream's memory.

**Test.** `test_the_gaps_of_many_partitions_are_read_again_together`. The tester's case now catches up within 5 s, as do 64 partitions at 20 ms and 200 at 2 ms.

**Cost.** The third fetch remains. A backlog of 115,584 offsets in 128 partitions took 4.0 and 3.7 s, and 0.9 and 0.6 s on 0.4. Before the fix, the tester saw 4,820 of them read in 70 s.
