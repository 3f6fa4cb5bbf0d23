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
