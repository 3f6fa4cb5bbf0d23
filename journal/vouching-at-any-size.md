# Vouching whose cost does not grow (a design; not built)

**Problem.** Before a write is stored, one holder of each of its ranges vouches for its replica ([loss-307](bugs/loss-307-a-write-before-a-loss-is-noticed.md)). A batch of random keys touches
hundreds of nodes, so an independent reviewer (a model) counted 570 messages a batch on 1,000 simulated nodes. That breaks I8. It also puts every cell on every write's path, so one slow cell slows all writes, whatever credit does.
All other figures here are arithmetic.

**What must hold.** A write that is acknowledged after all of its range's disks were lost must not go when the range is given up, however soon after the loss it came.

## What is possible

A design can refuse such a write, or keep it.

To **refuse** it, word from a holder of each range must have been sent after the write arrived. No lease can stand in, since a disk does not wait for one to end. A batch that touches every cell then needs word from
about a third of all nodes. That cannot be made smaller, but it can be *shared*: all writes that arrive in the same 20 ms can use the same word. Today only those on one node share it.

To **keep** it, giving up must spare it. That costs no message, but an update cannot be kept, as it needs the record that is lost.

| design | messages | added to a write | what changes |
|---|---|---|---|
| today | about 1,350 a batch on 8,000 nodes | two round trips, before storing | |
| a bare lease | none | nothing | reopens loss-307. Ruled out |
| **A. roll calls**, shared by all writes | 33 a second for a plain node, at any size and rate | up to 20 ms and three round trips, beside storing | no promise, format or test |
| **B. a lease, and a give-up that keeps later writes** | none, but updates still ask | nothing | the stored emptying, trimming, and the tests of loss-307 |

## A. Roll calls

1. The node that passes commands on (`cluster/log_route.h`) sees every commit. It starts a numbered roll call whenever commits wait and the last began 20 ms ago.
2. It asks one node of each cell, through about 16 go-betweens when there are over 32 cells. That node asks holders that together have all of the cell's ranges, and others for any that are late or say no.
   The question is "all that layout version V gives you?", which the node can answer from one flag, and the answer lists only exceptions. So no message names a range in the usual case.
3. A commit goes on once a roll call that began after it arrived has covered the cells that it touches, with no exception among its keys. Otherwise its intake node asks as it does today, and gives today's error.

The chunk is stored by then, so a refused write leaves an orphan, which is already cleaned up. Small clusters, and batches that touch few holders, keep today's way, which is cheaper for them.
Its weakness is that every write still waits for the slowest cell, and the p99 of the slowest of 250 cells may miss 50 ms.

## B. Keeping later writes

A range's lease is the leader's census, as now. Let L be the newest epoch that any of its holders reported. A write that was acknowledged after the loss has an epoch above L, and is in intake chunks.

1. Trimming must never pass L for that range without parking its slices. It does not today, but every rule that trims past a silent holder must keep that so.
2. `GiveUpRanges` empties the keys *as of L*, not as of its own epoch. Holders make empty replicas at L, and catch up from the chunks. Snapshots before the give-up stay refused.
3. Catching up skips a chunk that no holder has, and updates without a record. The log cannot tell which of those were acknowledged after the loss, so updates must go on asking, and so must loads.
4. A batch at or below L that had other ranges too is cut in two by the give-up, as today.

The promise that giving up "acts as one batch that deletes them" becomes "deletes what the lost copies had". `LostRange.TakesNoWriteFromTheMomentThatItsDisksAreLost` expects a refusal, and B would acknowledge. So B needs those
tests replaced by ones as strict, which read the write back after the give-up, and somebody else to check them. Stored logs need the old command to replay as it did.

## Advice

Build A first. It changes nothing that a user or a stored folder can see, and updates need it under B as well. Build B only if A's wait misses the target, or to take slow cells off the path.
