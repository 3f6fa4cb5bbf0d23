# Recovering the commit log from disks that go back

## The problem

Raft assumes that a synced disk never loses anything. Ours may come back old or empty. A trial before
this code was written showed etcd 3.4 losing 100 of 100 acknowledged writes, with no error, when its
leader was down, one member lagged and one restarted on an old disk. The starting design had marks,
incarnations, and a separate procedure for a site-wide power cut, in which a majority plus one
"compare logs, take the best, and elect in a fresh term".

## One quorum rule instead of a second protocol

A separate comparing protocol needs its own messages, its own answer to two members starting it at
once, and its own way to commit its result while nobody is sound. I only reasoned about it. Taking
the best log of a majority plus one is what a Raft election with a larger quorum already does, so
the code has one rule for elections, commits and reads: a majority of sound members, or a majority
plus one of members that have a disk or a mark. It is `quorum.h`, about 50 lines.

What follows from that, and differs from the starting design:

- The wide quorum is always allowed, not only when no sound majority exists. A candidate cannot know
  that none exists anyway. It does wait 200 ms for the others first, and gives way to a better log.
- A member with an empty disk and a surviving mark counts in the wide quorum, since the mark says
  exactly which logs it must refuse. So one good disk and two marks restore a log of three.
- The mark holds no membership. A candidate must be at least as new as every mark that it hears of,
  so it has their membership already.
- "At least as new" compares a counter of writes, not the last entry. A leader can cut a follower's
  log short, so an older disk can end at a greater position than its mark.
- An empty disk with no mark never counts, even if every member answers. Counting it would spend the
  one tolerated rollback on a loss that we can see. The price is that three members, a power cut and
  one dead disk need the operator.

A cluster is founded on one node and grown. That leaves a moment in which a disk says "I am the only
member", and a rollback to it would satisfy any quorum. So a recovering candidate also asks its seeds.
That was best effort, and not enough: see [earlier voters](earlier-voters.md).

## Hashes that outlive their entries

A plain hash chain cannot check an epoch that has been compacted away, which is the case that matters:
a client that comes back after a long time. Keeping every hash grows without bound. One leader never
writes two entries at one epoch, so half of each hash is a random tag of the leader, and snapshots
keep one line for each leader. The other half chains contents, for recent epochs.

## What Spin found

Candidates and leaders have no body in the model, and a disk that goes back goes all the way. The
first version, with arbitrary rollbacks and a step for power cuts, did not finish three members, two
elections and two faults in 200 s. Dropping the steps that allow nothing new brought it to 152 s and
21 million states. Two elections with two faults on five members has not been run.

It reported three violations of the unweakened rule:

1. **Real.** I believed that the rule tolerates any number of hidden rollbacks, one at a time. It does
   not. A leader that is paused throughout can keep an acknowledgement from the first rolled-back
   member, get one from the second, and reach a wide quorum. The starting design claimed only one, and
   the docs now state the condition for a second.
2. **The property was wrong.** An old entry that is committed through a later one need not be in the
   leaders between the two.
3. **The model was too generous**, and it shows something that the code depends on. A member became
   sound on holding an entry that a later leader had committed, while it was still in the old term.
   In the code it learns of a commit only from a leader, and takes that leader's term first.

Each of five weakenings fails within 24,000 states: voting at once, recovering by catching up with no
new entry, a plain majority after a power cut, a mark that sets no floor, and two hidden rollbacks.

## What the simulator found

No run has lost a write or forked. It found two faults of availability:

- Seed 161 of the first run: a blank member reported itself sound before that was on its disk, and a
  power cut made it blank again, now as a needed voter. A member now acts on the standing on disk.
- One seed in about 87,000: with 10% of messages lost, a wide quorum of three needs eight messages in
  a row, and each failure doubled the wait. No leader came in 30 s. Requests are now repeated.

After those fixes, 100,000 seeds passed (25,000 from each of 1, 2, 3 and 4 million).

Five bugs were planted, one at a time: voting on an old disk, reporting before the sync, reading with
no round of heartbeats, ignoring the mark's floor, and a plain majority after a power cut. Each
stopped the random test within 1,000 seeds. A run with a sixth (the leader keeps a restarted member's
progress) was cut short by a time limit, and says nothing.

## The rules as of 0.6

The second is what restarts a cluster after a power cut. Before relying on it, a candidate also asks
the other members and its seeds, and gives way to any better log, mark or landmark that it hears of.
A leader counts recovering members together only once all have answered since the last of them came back.
Members tell each other their machines, so the names of one machine count as one host.

`chunkwise status` and the errors of writes and jobs give the reason, member by member.

| what has happened | what to do |
|---|---|
| no majority is running or in reach | start the nodes, or restore the network |
| a member is down, and so many have rebooted that no majority is sound, as after a power cut | start the one that is down. If its disk is gone for good, start empty nodes at its machine's addresses. That is enough if it had one seat of five; otherwise, trust the disks |
| the only member, or a machine with most of the members, has rebooted, and one of its seeds is down | start that node. If it is gone for good, trust the disks |
| the same, and its seeds are itself or empty | start the other members, or give it a seed that knows the cluster. If no other node ever joined, trust its disk, and run it without seeds from then on |
| a power cut, and too few members have their disks | bring a disk back, or trust the disks |
| every disk is behind a surviving mark, as after restoring all folders from a copy | put the newer disks back, or trust the disks |
| a member cannot read its file, and the log cannot go on without it | mend the cause, such as the file's owner; no restart is needed. If that is beyond repair, trust the disks, and it goes on from what it can read |
| a majority cannot write | free or replace their disks; no restart is needed |

`chunkwise trust-disks --accept-loss` lets the members that answer elect by plain majority, whatever
their standing. They still pick the best log among them. Writes that only other disks held are lost.
In a cluster of two, the learner takes over if the voter has a shorter log. Its node hears of no epoch, no batch or other change is acknowledged, and no snapshot is read, until its copy has that epoch.
Nor is a client given such an epoch in `Chunkwise-Seen`.
It does nothing while the log has a leader, and `status` advises it only when every member has answered. If a majority of the machines is gone for good, start
empty nodes at their addresses first.

| what | names its history by | checked |
|---|---|---|
| a node's folder | its landmark | at each start |
| its replicas | an epoch and hash in the manifest | at each start, before the node joins |
| deliveries, layouts and copies of replicas | an epoch and hash of the sender | before use; it takes a call to the log only after a change of leader |

The deep searches are exhaustive within these bounds. `recovery.pml` has a fixed membership:

| members | elections | entries | disk faults | states |
|---|---|---|---|---|
| 3 | 2 | 4 | 1 | 6.6 million |
| 3 | 2 | 3 | 2 | 25.9 million |
| 3 | 1 | 4 | 3 | 35.6 million |
| 5 | 2 | 3 | 1 | 7.7 million |
| 5 | 1 | 3 | 2 | 2.0 million |

`voters.pml` changes the members one at a time among three nodes, with two elections, four entries and one hidden rollback to any
earlier entry: 9.7 million states from one founder, and 14.6 million from three members.
