# A founder that nobody vouches for

Found in the project's own documents.

## The problem

[Witnesses](../earlier-voters.md) left two ways to a second history, and the guarantees admitted both. A founder whose only seed was itself, or whose
seeds were all empty, took silence for consent: on a disk from when it was alone it acknowledged writes. And `--found` on an empty
folder created a cluster whenever no seed objected. `tests/system/test_founding.py` shows each.

Nothing on a disk can say that the disk is old, and an emptied folder is just what a first start finds. So each fix needs a fact from elsewhere.

## Being alone

| option | why not |
|---|---|
| a node with no *other* seed refuses joiners | the first idea. It breaks `--seed db1` on every machine, which is common and which our own test of deployment did. And a machine image holds the configuration from before the seed was added, so the fork comes back |
| a lone voter always waits after a reboot, unless it has `--alone` | the simplest command line would need an operator after each reboot |
| a note beside the credentials that the cluster has grown | not by itself: it goes back with a machine image, and often cannot be written |
| **no seeds means alone; any seed means that another node must vouch** | chosen. `--seed db1` everywhere still forms a cluster, and is safe even if the configuration goes back too |

The price: one node that names itself as a seed waits after a reboot, until its disk is trusted. A new cluster whose founder is rebooted before any other
node has run now needs `trust-disks`. I had counted that as too dear; but it is rare, has nothing to lose, and is byte for byte the fork.
The log's random test now uses founding disks in the runs that damage any number of disks, which it had to leave out, and runs seed 1207 by name.

`up` grows a cluster of one without restarting its node. It takes the seeds of every start from `cluster.json`, so the node admits others once that file lists
them. If the node is down, `up` starts it alone first, as new, empty seeds could not vouch for it after a reboot.

Reading the rule again for its whole kind found three more holes:

- A seed that is another name for the node answered as a witness. A node now tells itself nothing. Its test found an outage too: votes that
  came over a connection dialled by that name were put down to it, and not counted. Messages now bear the name that the peer gave in its greeting.
- With voters {A, B} and no other seed, A and C can commit C's promotion without B. A goes back, and A and B vouch for each other. B does know
  C as a learner, so learners are witnesses too, and so are the seats of any witness with a longer log.
- Founding asked seeds for their terms, and a living node outside the log has none. It now asks for their testimony.

I first took a node with no log and no landmark for empty. Then a two-node cluster made by 348de94, which wrote no landmarks, did not open after a
reboot. So a node that holds replicas or chunks knows the cluster too.

`voters.pml` is unchanged: there every node is a seed of every other and none is empty, and the new rules only withhold a standing that it grants.

## Founding once

| option | why not |
|---|---|
| wait until all seeds answer | emptied seeds do answer, and the documented steps found before the others run |
| refuse `--found` on a folder that has a log | it catches the flag at the first restart, with an outage, and not at all if that restart is the one with the empty folder |
| `--found` always creates the log and exits | safe, but breaks the documented command for everybody |
| **a record beside the secret; where none can be written, create and exit** | chosen. The secret is the cluster's identity, so that is what may be founded once. A flag left on a service is either spent or never serves |

The record is made before the log, so a crash between the two costs a new `init` and not a second cluster. Joiners make it too, which covers
clusters from earlier releases and the flag on the wrong machine.

## Making the rest unreachable

- **Seeds that are taken off.** An old disk that waits tempts an operator to start it without seeds. The landmark now records that the node had seeds, and only
  leading without them, which needs a mark or `trust-disks`, clears that.
- **Seeds that slept through the growth** would vouch for the founder in ignorance. A log of one or two voters now admits a node only if that node is a seed,
  or a seed that has joined is up, or none has joined (`cluster/admission.h`). I chose refusing the join over refusing the vote, which would leave data on
  three nodes and the log on one. To replace the dead half of a cluster of two, the new node must first be made a seed.
- **A data folder and a seedless command line that go back together.** A node with seeds now leaves a file beside its credentials, before it can admit anybody. While that is there it needs a witness
  after a reboot, whatever its disk says. It removes the file once it leads alone without seeds. It costs one sync at a node's first start.

Tests: `tests/log/old_voters_test.cpp`, `tests/ingest/joining_test.cpp` and `tests/system/test_founding.py`.

## What is left, and why no rule can tell

A node acts on its disks, its arguments and what it hears. Two starts are the same in all three as a start that must serve:

| the start | is the same as | which must serve because |
|---|---|---|
| a whole machine goes back to when it ran without seeds, and the others are down or cut off | a cluster of one after a power cut | a lone node comes back by itself |
| a new copy of the credentials, an empty folder and `--found`, while the seeds are down | a first start | the founder serves before the others run, as documented |

So a fix has to forbid the twin, or the history that leads to the fork:

| forbid | what it would break |
|---|---|
| a lone node coming back by itself | every cluster of one would need an operator after each reboot, who could tell no more than the node |
| growing a cluster that ever ran without seeds | growing from one node at all, and `up --nodes 3` on it |
| keeping the credentials when it grows | every client at that moment; and those that kept the old ones would still reach the old machine |
| serving from a command line with `--found` | the documented first start. A script that founds and then serves would repeat both steps |
| serving before a seed has answered | the same, for whoever writes before the second node is up. Seeds that were emptied too would still answer |

Each breaks common use to guard against putting back a whole machine, so none was taken. In both cases no other node joins the second history, the first that meets it stops it, a client that has seen the real one gets an error, and its folder stays as it is.

The admission goes by heartbeats and by addresses. So it misses a seed that dies in the second before the cluster grows, or that is given by another name.

## A founder acknowledges nothing alone

The second twin above was later forbidden after all. An independent tester (a model) replaced the first machine by the documented steps while its seeds were down, and it acknowledged a write that was then lost.
Replacing a machine by its provisioning script is ordinary; writing to a new cluster before its second node runs is not, and loses nothing by waiting.

| option | verdict |
|---|---|
| create no log until a seed has answered | the best outcome, as the machine would simply join the real cluster later. But the founder is never healthy alone, so a script that starts nodes one after another would hang, and so would the documented `timeout 5 chunkwise node --found` |
| wait for any second node | a new machine with the same seeds joins the second history at once, and opens it |
| wait until a seed's address has joined | never ends if seeds are other names for the nodes, or the founder is its only seed |
| **a cluster with seeds and no table takes no change until a seed other than the founder has joined, or as many other nodes as it has other seeds (1 or 2)** | chosen. At first I counted the founder among its seeds, and a tester (a model) saw that one which leaves itself out was then opened by any new node. It stores nothing new, so it survives restarts, and clusters with data never meet it |

Every change passes `ApiCall::commit_once`, and a write needs a table, so that one place is enough. The empty second history stops when the real cluster meets it, as before.

**Left,** as limits: the seedless machine that goes back whole, and a first machine that is set up again together with a second seed while all the others are down.

**Tests.** `test_a_first_machine_that_is_set_up_again_acknowledges_nothing`, in four forms. `test_node_that_gives_up_its_seeds_survives_a_reboot` wrote to a founder whose seed never ran, so it now writes before the node gets that seed.

**Cost.** A single node that names itself as a seed no longer takes its first table.
I weighed sparing it, as it is warned at every start. But `--seed db1` on every machine is common, and a db1 that is set up again is that same node, so the loss would have stayed for those clusters.

Three of the testers' older scripts wrote to such a node, and can no longer be set up. Their triggers stay in the tests: an old disk under a founder that is its own seed in `test_founding.py`, a load of very many parts in
`test_many_parts.py`, and one record that is rewritten without end in the `HotKey` tests of `replica_test.cpp`. The last two scripts pass on a node without seeds.

**Still open,** as [every refusal costs too much](../refusals-after-a-rollback.md). When a machine without seeds goes back whole, every disk and mark on it is what it would be had the cluster never grown. Release 0.4 called this a limit, and its test expected the bug. That was a mistake: the test expects the right outcome again, as a known issue.
