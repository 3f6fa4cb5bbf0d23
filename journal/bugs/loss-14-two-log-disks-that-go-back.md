# Two of five log members that went back lost writes

Found in the project's own documents.

## How it showed

Three of five members commit a write. Two of them go back to older disks in a reboot, and the third is down or cut off. The other four were a quorum, with
a paused old leader or by an election, and went on without the write. A majority of the members had their disks intact throughout.

## Cause

Members that cannot vouch for their disks formed a quorum at one more than a majority. That meets every commit in two members, so it tolerates one rollback.

## Fix

- Such a quorum needs an answer from every member. Four of five must have disks, so an empty one takes the place of one rollback. With three members nothing changes.
- A leader counts recovering members only once all have answered a round that began after the last of them came back. A paused leader could
  otherwise collect answers from members that went back and recovered in turn.
- A seed outside the log that has seen more now stops such an election, and every node remembers what it has seen [across restarts](loss-6-replicas-of-a-lost-history.md).

`FiveMembersTolerateTwoDiskFaultsThatNoMarkReveals`, `APausedLeaderGetsNoQuorumFromTwoOfFiveThatWentBack` and `ASeedOutsideTheLogStopsMembersThatAllWentBack`
show it. Spin finds the old rule's loss in 86,000 states (`WEAK_SOME_LEFT_OUT`), and none in the new rule's 2 million. I stopped the search with five members, four entries and two faults
before it finished. The second point has no test of its own.

## Cost

After a power cut, five members no longer go on with one of them dead. An empty node at its address is enough, and needs no `trust-disks`. No rule could keep
both: the four that answer hold the same bytes whether the fifth is merely dead, or is the last to have a write.

## What nothing can tell

Two of three members go back in reboots, and the third was down when they took the write. Then every disk and mark in the cluster is, byte for byte, what
it would be had the write never been sent, and a cluster in that state must serve. Only a client that saw the write can tell, and it gets an error.
`test_every_copy_of_a_write_goes_back_in_a_reboot` keeps the case.

**Still open,** as [every refusal costs too much](../refusals-after-a-rollback.md). When every copy of a write goes back in a reboot, every disk and mark is what it would be had the write never been sent. Release 0.4 called this a limit, and its test expected the bug. That was a mistake: the test expects the right outcome again, as a known issue.
