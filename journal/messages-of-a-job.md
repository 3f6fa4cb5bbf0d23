# What one job sends on 1,000 nodes

**Problem.** On [hundreds of machines](two-hundred-machines.md) the network took a quarter of all processor time, and a third of the cores were idle while jobs waited. A message costs 0.2 ms there, and a byte 30 ns.
Counts on 48 processes in six cells showed little amiss: `batch5`'s everyday mix sent 2.7 messages and 9.6 kB a node for each job, at 80,000 records a node. So I worked each step out for 32 cells of 31, and looked at the **busiest** node.

| step | on paper |
|---|---|
| a table of 92 owners | they filled three cells, whose nodes also forwarded all the rows. A range's three holders share a cell, so no other job's round could go round them |
| arguments of 250 kB | 62 plain copies from the driver's node: 15 MB |
| a broadcast of one or two slices | no better: the mirror in the driver's cell sent 62 copies. Its orders also carried the first 32 KiB, plain, of which a merge reads about 100 bytes |
| any shuffle, however small | four messages for each writer, and a wait for the slowest of them |
| a side with one owner | every holder fetched from it, in two hops |
| the end of a job with runs or a broadcast | every node asked the driver's, in two hops: four messages a node, and 1,000 calls at one node at once. On 498 machines those were 10 messages a second at each node |

## What was built

Counts are from `ExchangeAtScale` on 1,000 simulated nodes, one seed each. "Off" had all five of its switches off together; each row's figure depends on its own, except where it says so. The [last section but one](#on-498-machines) has the only timings on separate machines.

| switch | case | off | on |
|---|---|--:|--:|
| `owners_across_cells` | 50 million rows: most owners in a cell | 30 | 3 |
| | most that a node delivers | 8.2 MB | 4.5 MB |
| | messages | 15,608 | 13,676 |
| | 6.4 million rows, all from one cell: messages | 1,640 | **3,620** |
| | the same: most that a node delivers | 2.7 MB | 1.3 MB |
| `runs_in_answers` | messages for 2,000 to 100,000 rows | 3,988 | 0 |
| | for 2 million, with the first switch too | 4,436 | 828 |
| `packed_arguments` | 20 kB that compress to half: from the driver's node | 1.29 MB | 0.68 MB |
| `mirrored_sides` | a side of 20,000 rows: messages, and its owner's | 3,966, 1,026 | 2,008, 69 |
| | its bytes | 0.9 MB | **2.8 MB** |
| `news_of_ended_jobs` | questions and answers after a job, with 40 other rounds going on | about 4,000, on paper | 0 |
| the mirrors' trees | 250 kB, 300 kB and 1 MB that compress to half: most from a node | 15, 8 and 8 MB, on paper | 1.0, 1.0 and 1.1 MB |

**Owners by seats.** Nodes stand in a grid, and talk along their cell and their seat. Swapping the two changes no count, but spreads the owners over all cells, and the first 32 are the job's own heads. It has a bad case that the old way lacked: the rows of a narrow range of keys may
all come from one cell, whose one forwarder would get everything. So each shuffle takes whichever way round keeps its forwarders under three owners' shares. That is the row with more messages.
My first version failed the test of lost counterparts at once: a node that stands in for another seat forwards for two, and had been given the route of one.

Spreading was not enough. A cell has about 30 sets of holders, so a dozen owners nearly always make up one, and a round waits for its worst range. `owners_apart` passes over a node that would leave a range no free holder.
With 71 owners on 192 nodes, 135 of 384 ranges had none at first, 47 by seats, and 0 with both. With 24 on 64, it took them from 37 of 128 to 0. It changed the messages by 0.2% at most. Two jobs' owners can still make up a set between them.

**Runs in answers.** The writer keeps its own, so a copy is only a hint, and one whose node is down or has restarted is not used. They are kept apart from long rounds' copies, which a shuffle does not use up. A round that is thrown away wastes up to 32 KiB a node.

**Trees.** Each node fetches each slice once, whatever the shape, so a tree adds hops and no messages. With four children there are at most eight hops. Nodes may disagree on the layout, and two mirrors could then wait for each other while both answer pings.
So the caller names the path, and a mirror shares a fetch only among callers that put it at the same depth.

The trees' test found an older fault. Holders that waited for a paused mirror were taken for stuck, and their head would not ask them again. If the paused node was the range's third holder, the round waited 3.5 s, until that was suspected. They may now be asked once they have answered, and it took 0.8.

**News of ended jobs** spreads quickly only once a head or a driver's node has it. Seven rounds left most of 150 nodes untold, and forty told all. On an idle cluster nodes still ask.

**Programs' names** were random. A driver's node that had missed a program compiled it and drew a new one. Its heads knew the program, so they sent their holders only that name, and all of them asked again: 3,918 messages for a round of 1,994. The name is now a hash.

## A large set that was decoded for every piece

On 498 machines `shares_a_device_with` timed out 9 times in 44, on the hot account, at 5,000 to 16,000 ns a record. Its set of devices takes a worker about 0.2 s to load, and with many users a worker is reset between pieces.
The load was counted as the records' own time, so the next round had smaller pieces, and each of those loaded it again.

Workers now report that time apart. With `few_loads_of_arguments`, it is also predicted from the broadcast's size: a piece is to do three times as much, and the round goes to few holders if loading is more than any could have to scan.

| | before | after |
|---|--:|--:|
| 500,000 texts and 1.25 million records on one worker, beside three other users: pieces in four runs | 4, 14, 29, 1 | 1, 1, 1, 1 |
| their processor time, ms, on a busy machine | 773, 3,200, 836, 296 | 326, 215, 300, 324 |
| the switch alone, on 12 simulated nodes of two workers: loads in three runs | 25, 36, 36 | 14, 14, 14 |

The price is a piece of a few tenths of a second, which other jobs wait for or go round. Loading is still 340 ns a text, nearly all of it cache misses in interning and in filling the set. Each further round of the pass pays it again.
The index of `text_sets` came later, and took two thirds of such a piece. Prefetching its slots took the piece from 312, 360 and 331 ms to 245, 242 and 222, as medians of twelve, in turn.

## On 498 machines

`owners_across_cells` gained about 5% of the everyday mix's rate and 10% of its p99, in two runs. The other switches were not tried there by themselves.

- **I had overlooked the last cell.** It had 18 nodes and as many owners as any other, and ran at 95% while the rest were at 60 to 80. Small cells now come last. That has not run on machines.
- **`shares_a_device_with` on the hot account still took 8 to 14 s, or timed out.** Its pieces were down to 200 to 300 ns a record, but the pass has four rounds or more, and its largest piece took 0.6 to 1 s. That was before the prefetching.
- **Deliveries alone were 100 kB a node for each job**, against a goal of 50 for everything. Each row is sent twice, and only fewer or narrower rows would change that much.

## Not built

| idea | why |
|---|---|
| joining that set, in place of sending it | every record with a device would move: some 15 MB from each node, in two hops, or about 1 s of its core. The copy costs about 0.3. A Bloom filter before a join would beat both |
| a lower limit for arguments on orders | a broadcast costs every node a call and three trips to a thread: about 0.7 s of cores, to spare one node 30 ms |
| compressing deliveries | tried on seven jobs: zstd saved 1 to 24% of their bytes, and mostly about a tenth, for 4 to 9 ns a byte. It would have to save a fifth |
| no replies to deliveries | a shuffle of 50 million rows costs a node 2.7 ms in messages, and 20 in bytes. Sending straight to 92 owners would save 10 of those, and add 34 |
| shorter load reports | they are most of a small order's bytes, but cost an eighth of what its message does |
| warming connections | an open connection is probed after 20 s of silence, and a job's messages keep to a node's 62 usual peers |
