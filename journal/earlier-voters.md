# A disk from when the log had other voters

## The problem

After a power cut the founder came back first, on a copy of its disk from when it was alone. It asked its
seeds, waited 200 ms, and elected itself. A healthy node joined it, and acknowledged writes were gone. The
deployment steps stop the founder in exactly that state, so a machine image made then has such a disk.

No test saw it because both simulators copied disks only after the cluster had formed, the one named test
started all nodes at once, and the model had a fixed membership.

The kind is wider than the founder. The wide quorum, a majority plus one, meets the next membership's
quorums in two members. With one voter or two there is no "plus one". So {A, B} forks too, if B missed
the entry that added C and A went back. And former members keep their logs for ever, so rollbacks of them
add up, one at a time, to a quorum of a membership of any size.

## Options

| option | why not |
|---|---|
| a rebooted lone voter always waits for an operator | every laptop cluster of one would need `trust-disks` after a reboot |
| every election after a power cut waits for all seeds | five members could no longer restart with one dead |
| the candidate's trial must hear from all seeds, with one or two voters | the first design. It guards elections only. A paused leader of {A, B} can still commit with an acknowledgement from A's old disk, since the check came before the rollback |
| go from one voter to three in one step | needs joint consensus, and does nothing for folders that exist |
| **the doubtful member asks, after its own start** | chosen. The answers rebuild the mark that the reboot erased: a term and a floor. It covers votes, commits and reads alike, and changes no stored format |

Seeds need not be members, and one that never was had nothing on disk to answer with. So every node keeps a
landmark. Writing the newest epoch every few seconds would be a better witness, but costs two syncs a node each
time; one write for each change of voters is enough for this kind. The landmark also disarms former members,
and keeps a healthy node from joining a fork. It waits instead of stopping, as it is not the one at fault.

A founder whose only seed is itself has the same disk, arguments and silence as a real cluster of one. No rule
can tell them apart, so that case is only contained: it listens for a second before it elects itself, nobody joins it,
and the first node to meet it stops it. It does not step back by itself, which would drop what it had acknowledged in silence.

An empty seed counts as a witness, though an empty member never counts as a voter. Seed 1207 of the log's random test showed the
price: two disks emptied and the third rolled back to the founding, all at once, and the log starts again at epoch 3. Every byte is then
that of a new cluster whose founder was rebooted before the others first ran, which must not need `trust-disks`. So the guarantees name
that limit, and the runs that damage any number of disks do not also use founding disks.

[Later work](bugs/loss-10-a-founder-that-nobody-vouches-for.md) closed both cases.

## What Spin found

`voters.pml` refuted the chosen rule as first written, in 117,000 states. A leads {A, C} and sends the entry that adds B
before its own sync. C acknowledges, goes back, and hears from B before B has the entry. A commits with B and C,
crashes, and has lost its own copy. Now no witness knows. 
My first repair made a leader that leaves one or two voters wait for its own sync. With two elections, Spin showed the same race
on the way down from three. Making every leader wait would let one slow disk hold up all commits, and keep a leader with a full
disk from replacing itself. So the member asks everybody twice. A leader that is alive in the first round tells of its
unsynced entries. One that crashed before it has made all its commits, and the second round finds them on its followers.

## The rules as of 0.6

`--found` first leaves the file `founded-ID`, with the cluster's id, in the credentials folder, as does every node that joins and may write there. Where that file
is, `--found` is ignored, so a node with an emptied folder looks for its cluster. It is also ignored if a seed knows of the cluster.
A new cluster with seeds takes no table or user until one of the founder's seeds on another machine has joined. If it has no such seed, a node that another command started will do, which must be a seed if any is. Until then changes wait, and get `Unavailable`.
If the founder is killed before it has created the cluster, run the same command again. A start without `--found` in between spends it.
A node with seeds leaves a second file there, so that it does not take itself for a cluster of one on an old disk.
For a new cluster, as to restore a backup on the same machines, run `init` on an empty folder, and install those credentials over the old ones.

If the file cannot be written, the node listens for a living cluster for two seconds, creates one if it hears of none, and stops. Start it again without `--found`.

An old disk may name members that the log has left. Where they are on three hosts or more, and none has a majority, the second quorum includes one
that knows. Otherwise it need not, so there a doubtful member counts only once it is **witnessed**: since
its start, all its seeds and fellow members have told it, twice over, their terms and where their logs end. So must the
members and learners of any longer log among them. It then counts for no earlier term and no shorter log, as if it had a mark.
An empty folder vouches for nothing, and nor does the member itself, so one answer must be from another node that knows the log.
Among three members or more, only nodes outside the host with the most seats are awaited, since the others go back with its disk. If it knows of no such node, it needs no witness.
But a `chunkwise machine` that has or had seeds, or has seen its cluster grow, always needs one that it did not start itself.
Among fewer, only a node without seeds needs none, and it admits no other node. Its disk records whether it had seeds, and so does a file beside its credentials, so taking them off does not help an old disk.
While the log needs witnesses, a new node that could be one is admitted only if it is one of the leader's seeds, or a seed or learner that has joined is up to see it, or none has joined.

Every node, member or not, also keeps a **landmark** on disk: the newest committed epoch that it knows of
and its hash, renewed once a second. It tells that to those who ask. It does not stand with, vote for,
follow or join a log that lacks it, and waits instead. A leader of a log that needs witnesses, and that is found to lack a
landmark stops, and says that it was started on an old disk, unless its disk was ever trusted. Guarantees has the limits.
