# Writes that could not be delivered

**Problem.** Two kinds of fault let one batch stop reads of every table.

1. A batch within the limits was acknowledged and could never be unpacked. The check counted 4 bytes for a blank text field that took 9,
   and ignored the encoded keys. So a delete of a million keys on 30 text columns, or a million keys of 130 bytes, became 275 to 290 MB, over the
   256 MiB that unpacking allowed. Reading the code showed three more of the kind: slices and merges write a dictionary out, so 2 MB of
   batches could become gigabytes; one request asked a holder for any number of chunks; and parking packed a whole epoch into one chunk.
2. A delivery was all or nothing. With a chunk's three holders dead, tables that it did not touch failed in 2 of 8 rounds.

| option | verdict |
|---|---|
| Lower the limit to the 64 MiB of the docs | it breaks programs that work, and repairs no cluster that has such a chunk |
| Count sizes exactly, and refuse | the million-key delete, 8 MB of input, would be refused |
| Leave blank columns out of a batch; count what a batch can grow to; send a large chunk as it was stored | **chosen.** What was stored fitted in a message, so it always travels, whatever a later check gets wrong |
| Deliver each table as a stream of its own | a pull and a position for each table, and one range would still stop its table |
| Leave a missing chunk named in the delivery, as a load's part already was | **chosen.** No new message: overlapping replicas stop short of it and catch up on the side |

A first version of the last still had two ways to spread trouble. Catching up took all lagging replicas together from the oldest one, so a stopped
replica kept a restarted one behind; now it is set aside. And a stopped replica held the trim epoch, which in the end stops all writes; now it counts
as a lost copy, and the chunk is parked unread.

**Result.** A cluster that the first release had stopped with both batches answers again 2.3 s after it starts. With three of nine nodes
killed under writes, no table with a majority failed in 8 rounds.

**Left.** A chunk names only the hull of its keys in each table, so a missing chunk also stopped ranges between its keys, until
[it listed its ranges](bugs/hang-11-missing-chunk-stopped-other-ranges.md).
