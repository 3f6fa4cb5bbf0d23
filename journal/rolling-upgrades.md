# Upgrading while the cluster serves

Every release up to 0.5 needed a full stop, and had no way back. Fields are positional, and there are about 90 calls and 400 encoded structs. Programs, machine code and partial results change with
nearly every commit. A patch to Python had the same effect on jobs as another build ([hang-1036](bugs/hang-1036-python-patched-on-some-machines.md)).

## Jobs: one crew each

Versioning the splitter's messages would cost on every change, and two builds could still round differently. So a job runs on a crew: nodes with one hash of build and libraries. Each node puts its crews into the layout,
one for each kind of job, so that new time zones do not part jobs that use none. A job's messages carry the sender's build in their trailer, and another build refuses them before it decodes them.
The check used to be a field at the end of the order, which a changed order would never have reached.

The plan was to stop there, and to go zone by zone so that each build has a copy of every range. That does not hold for long. While a zone restarts, its build has only part of a copy. With racks for domains, or with a patch
that goes round in any order, half-way an eighth of the ranges have no holder in one crew and another eighth none in the other. Then no node can run a scan.

| where the crew lacks a range | |
|---|---|
| hand the job to the largest crew | not enough: half-way, no crew has all |
| keep the old program beside the new one until the end | the old Python's files are gone after a patch |
| copy the range's files | all columns, and a format that must then never change |
| **borrow the needed columns by a plain scan** | gets and scans must cross builds anyway, so it adds no message. Chosen |

The borrower makes an ordinary segment in memory, so pieces, seeds, sides and samples needed no change. A loan is at most 16 MiB, and the rest of the order is put off as with any instalment. Nothing is cached between rounds.

A node that is nearly alone would borrow nearly everything. It answers a client's first three attempts with `Unavailable` if another crew lacks fewer ranges, by a sixteenth of the table. I did not make it pass the job on itself:
clients already go to the next node at once, and one that knows a single node still gets its answer at the fourth attempt.

## The store: one protocol in force

| option | |
|---|---|
| a version agreed for each connection | relays pass on bytes that they do not decode, and log entries go to everyone. The oldest node would decide anyway |
| tagged fields, as in protobuf | changes every stored format now, and an old node would drop a field that it passes on |
| **one number in the log, which an operator raises** | until then all builds write the same bytes, so the way back needs no code. Chosen |

Nodes learn of the rise at different moments, so every message, command and saved state says which protocol it was written for. A node that restarts begins at its oldest, and could then answer with a layout that lacks
the new fields. So reading anything of a later protocol raises the process's own. That also refuses an old build, in the handshake, in the log and on its own disk.

Plain `encode` stays at one format for good. I first meant it to follow the build, which would have let some thirty questions and answers that travel as bytes inside messages differ in silence. This way a forgotten one lacks a new field,
which the feature's own test shows.

## The second build

`chunkwise-next` is the same objects and one file more. It defines the protocol numbers and the stamp, so the libraries' own are not linked, and wraps two pairs of `save` and `load` with the linker's `--wrap`.
The product has no `#ifdef` for it. The test cannot show that a real next release keeps the rules; `bench/rolling.py --next` runs the same steps between any two programs.

## What it costs

`bench/rolling.py --accounts 20000`: 21 nodes in three zones on 8 cores, a million records, and eight clients. The machine's other cores were at a load of about 100, and each row is one run.
No call failed in any, and every answer was right. The figures are the p99 while upgrading / rolling back, as multiples of the usual one; the target is 2.

| | writes | gets | a scan | a regrouping | worst call |
|---|---|---|---|---|---|
| zone by zone, as first built | 2.2 / 2.3 | 2.6 / 1.2 | 2.5 / 3.1 | 9.9 / 9.3 | 2.1 s |
| with the three changes below | 1.6 / 2.6 | 2.6 / 3.1 | 1.8 / 2.7 | 1.6 / 2.4 | 0.66 s |
| and each zone on two cores of its own, as on machines | 1.1 / 1.7 | 3.2 / 2.6 | 1.4 / 1.4 | 1.5 / 1.8 | 0.52 s |
| and gets keep off holders in maintenance | 1.5 / 1.0 | 1.6 / **2.5** | 1.0 / 1.6 | 1.3 / 1.5 | 0.49 s |
| the same, node by node in random order, so with loans | 1.0 / 0.8 | 1.0 / 1.0 | 1.2 / 1.3 | 0.9 / 1.1 | 0.64 s |

The regrouping has only about a hundred calls in a phase, so its p99 is its worst or nearly. The three changes were measured only together. The second row also has an operator's pauses, and a cluster that was warm before.

- **A client stays with its node,** so all of them were pushed ahead of the roll into the last zone, and stopped with it. A node in maintenance now sends jobs on.
- **A zygote takes 0.35 s of processor time,** and a node started it only when a job was waiting. One that starts in maintenance now does so at once. I first blamed the search for a checkpoint on another build, and then the relays;
  the traces showed shares that had opened their replicas and had no piece yet.
- **A stopping leader may hand over to a voter of its own zone,** which is stopping too. One run had writes stall for 0.7 s, which I took for that. It now chooses one that is not in maintenance.

Gets miss the target in one phase, by 10 ms. Their clients still talk to nodes in maintenance, seven of which start at once on two cores here. Sending gets on as well is the next thing to try.

246 jobs of the wide benchmark, a fifth of them on samples, gave the same answers through a crew of two nodes in seven, with 7,453 loans, as through the other five. What a borrowed record costs has not been measured by itself.

The idle node's 1,700 `stat` calls a second had already gone with the use of inotify: I counted 34.

## The rules as of 0.6

| if | then |
|---|---|
| each range has a holder in the crew, as when you go zone by zone | the job reads those holders, and has that part of the cluster's cores |
| some ranges have none | nodes of the crew borrow their records from the holders, for each round. That takes several times as long for those ranges |
| the node is in maintenance, or another crew holds much more of the table | the node sends the client's first three attempts on to other nodes, and serves a later one |
| a job's node stops | the client, or the job's backup node, starts it again at the same snapshot. On another build it starts from its beginning, not from a checkpoint |
