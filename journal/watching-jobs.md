# Progress, listings and pictures, at no cost to the job

A holder answers once for its whole share, so the node that drives a job knew nothing between the start and the end
of a round. A progress bar and a timeline both need more.

| option | |
|---|---|
| holders push progress, and return each piece's times with the result | every job pays in messages and bytes, and few are ever looked at. Reasoned about only |
| **holders write it down, and whoever wants it asks** | a holder keeps a ring of its last 2,048 shares. Only a job that lasts over 250 ms, with a terminal or notebook watching, causes any message |

One mechanism, the inquiry, then serves progress, the job list, the audit record, nodes' gauges and the pictures: the
asker talks to one node in each cell, and that one to its cell. Nodes' clocks differ, so pieces are timed back from
the job's deadline, which every order already carries.

On 1,000 node processes on one machine, with a job of three passes over 1,000 ranges:

| | |
|---|---|
| all nodes' gauges | 43 to 256 ms, 372 kB |
| the job list | 27 to 30 ms |
| the job's 3,100 pieces | 49 to 129 ms, 1.3 MB |
| until Chromium had drawn the cluster; the job | 0.2 s; 0.7 s |
| connections of the node that served the page | 14 before, 70 after |

Looking at screenshots found two faults that the assertions had passed. Each holder reported whole segments, so a
range shared by three holders showed three times. And keys were spaced by rank, so the sliver between a segment's last
key and the end of its range looked like a hole of a quarter of the range. Segments are now cut to the share, and keys
within a piece are spaced by value.

## Jobs that outlive their client

A job belongs to its node's book and its id names that node. Nothing is replicated: running it again gives the same
answer. `run` still stops when its connection closes, since a killed script should not hold the cluster for ten
minutes; `submit` is kept. Unclaimed results have a shelf of their own, or a stream of small jobs would push them out
in seconds.

A test in a real notebook kernel found that Debian's IPython registers its cells differently from the stand-in in
the unit tests, so a class without methods could not be sent. The plain prompt keeps no source before Python 3.13;
statements are recovered from readline's history and compared with the function's bytecode.

## The rules as of 0.6

Open any node's address in a browser (`chunkwise status` lists them), and paste a token. With TLS, first trust
`ca.pem`. Users see their own jobs and tables, and administrators everybody's.

| view | shows |
|---|---|
| cluster | a square for each node, by cell; the nodes that need attention, or all of one cell; the write rate and backlog; each user's share of the last five minutes' work; running and recent jobs, of all users or of one; tables |
| job | its exception; its source, marked with how each loop ran, the costly lines and the line that raised; the time of each loop, and the driver's outside them; its passes, or each round's cost if it is running or was stopped; its progress and a button to cancel it; a timeline of its pieces; for each round, the cover among the spans, ranges and segments that overlap there |

The page refreshes every three seconds while it is visible. Its node asks one node in each cell, and that one
asks its cell. Above 40 nodes the timeline has a row for each cell, and it draws about 6,000 pieces at most.
Each node remembers its last 1,000 jobs and its part in the last 2,048 rounds, in memory.

If its node does not answer, the page turns grey, says how old its figures are, and links to other nodes, where you sign in again.
The write rate counts records that were acknowledged, staged by loads or taken from streams, and not jobs' saved results.
Processor time counts for its user as it is spent. A piece that still runs, or was stopped, counts by the time that it has had a worker.
