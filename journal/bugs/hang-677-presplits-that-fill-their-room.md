# hang-677: Presplits with long keys that fill their room pass the nodes' memory

The remainder of [presplits at once](hang-10-presplits-at-once.md), which an independent tester (a model) found. Sixty of them took nodes of 512 MiB to between 747 and 832.

**Cause.** Ranges may take 70% of the memory. Saving the log's state and the manifest then takes several more copies of every key.

**Tried.** [Pacing administrators' changes](hang-672-changes-that-nothing-paced.md) and freeing a snapshot's copy before it is written, together, gave 505 to 645 MiB in three runs.
Counting 24 copies of a key for 16 was undone, as it thins a presplit that `test_long_keys_leave_room_for_fewer_ranges` expects to fit.

**Open.** Four fifths of the room peak at 392 MiB. Left to try: writing both files in pieces, or that much less room.

**Test.** `test_presplits_with_long_keys_that_fill_their_room_stay_within_the_budget`, an expected failure.
