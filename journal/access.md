# Tokens and rights without a round trip

A small job answers in about 4 ms and a `get` in under one, so checking a token could not cost a trip to the log.
But a revoked token must stop working everywhere, also on a node whose view is behind.

These options were reasoned about; only the last was built.

| option | why not, or why |
|---|---|
| ask the log on every request | exact, but writes would gain a round trip and wait for the view to catch up |
| signed tokens that carry their rights | no state, but no revocation short of a list, which is the same problem again |
| trust the node's view | free, but a node that has stopped following could take a revoked user's writes without end |
| **trust the view under a lease** | the view counts for one second after a read index, and is renewed in the background at half of that. Taking something away waits out the second before it answers |

Granting needs no wait: a node refreshes before it refuses. The price is one extra read index for a user's first
request to an idle node, and that users' tokens fail while the log has no leader. The cluster's own token is derived
from the secret and needs no log, so `status` and `trust-disks` work then.

Rights are kept by table id. By name, a right would pass to whoever next made a table of that name. The check is
inside the two calls that resolve a name, not in the router, or a table could be replaced between check and use.

## The record of who ran what

Putting jobs in the commit log would make the record durable, and would add an entry and a sync for every job. It is
a file on the node that drove the job, formatted and written by another thread four times a second. The loss is
stated in the docs: a crash can take the last quarter second, and a lost disk that node's record. Source text is
written once for each user and digest, since a dashboard sends the same code all day.

## The rules as of 0.6

The cluster keeps a digest of each token, never the token. The token and its rights are checked again as a write, a change or a load commits, and as a read answers. A command that revokes a token or lowers a right takes one second,
and when it returns no node accepts the old one. (A node that is cut off from the commit log still tells it whether the cluster is up.) A user who may no longer read a table loses their running
jobs and kept results on it, except the count of a save that was made. Revoking a token leaves jobs running, but one that saves its result gets `Denied` as it commits, and the token picks no result up, even one that it was waiting for.

`chunkwise audit [--user U] [--table T] [--limit N] [--json]`, or `db.audit()`, shows jobs with their parameters
and outcome, changes to tables, tags, users and nodes, bulk loads, updates, deletes by prefix, purges, and requests refused for lack of a right.
A job counts for every table that it reads (`table`, `tables`) or saves to (`saved_to`). `audit --source DIGEST` prints a job's code. Users see their own events, and administrators everybody's. Single
writes are only counted in the metrics. Every event but a job's has the client's `address`, and the `token_id` that `token list` shows.

Gets, scans, counts and exports are summed: those of one token and address, of one kind on one table, share an event for about a minute, with the number of `requests` and the `bytes` of their answers.
The event is there from the first of them, and its sums follow after 1, 2, 4 seconds and so on, so a node that crashes may lose the later half. Requests with a missing or wrong token are summed by address, as `sign in`, with no user.

| a job's event has | which is |
|---|---|
| `parameters` | all of them, up to 16 KiB. Longer ones have their start, and `parameters_sha256` |
| `attachment_sha256` | the digest of its arrays, frames and models, if any |
| `result_sha256` | the digest of its value in its `result_format`. A save's is of its records, in any order, so saving the same again gives the same. It is in the event of the attempt that ran the job |
| `sample`, `samples` | the fraction and seed of any sampled table |

An event lists in `of_others` those of its tables that another user made. A save's event also has the table in `saved_to`, its `mode`, and any `columns` and `key`, between commas.

A failed job's `cause` is the error's code, or the type of its exception, as a message may quote a record. A job that runs for over a second or two is recorded while it runs, and again when it ends.
A change is recorded when its request arrives, with the `status` 202, and that is replaced as it commits and as it is answered. One that stays at 202 lost its node, and may have been made.
Of a `body` over 2,000 bytes, the shortest members are kept.

Each node writes the events that it served to `audit/events.jsonl` in its folder, a quarter of a second later, and sends them to two live nodes, on other machines if there are any,
which put them in `audit/copies.jsonl`. So the record outlives a power cut or the loss of two machines, apart from that last moment. A node whose disk is full or hung still sends the copies, and writes its own later.
Missing copies are made again when nodes join, return or are replaced, and a drained node leaves only once it has passed its events on.

A node keeps `audit_bytes` of events, and as much of copies. When that is full, the users who have most lose their oldest, down to an equal share. A user's share is divided in the same way among
sources, jobs, refusals and each kind of change, then between others' tables and the user's own, and then among tables. So a flood pushes out only its own like. An event on another's table that is longer than its share is cut, and marked `shortened`. Ship `events.jsonl` elsewhere if the record must last for years.

- A user with many jobs gets one user's share of each node's workers.
- One user may hold up to three times as many of a node's `running_jobs` places as are still free (48 of 64
  when alone), so a newcomer starts at once. The queue is shared in the same way. A user's own
  heavy jobs give way to their new ones.
- A user with 16 or more jobs at a node, and four times as many as all others together, runs there only on
  processor time that the others leave over.

| users also share | and one who fills it |
|---|---|
| the log's memory of 20,000 changes, 20,000 closed loads and `max_writers` writers; the audit record | loses their own oldest, down to an equal share |
| tables, open loads, and the room for presplits | is refused at half. A table counts for the user who made it |
| the room for columns and staged pages | is refused at three quarters. A page first waits for that user's other loads |
| the log's memory of recent changes to tables, ranges, tags and rights | waits, at a 32nd of `node_memory_bytes`, until the log is trimmed. So do the administrators together. A drop, or taking a right away, never waits |
| a node's disk | is refused while their tables take more than is free |
| tags | is refused at a quarter. A tag keeps only tables that its owner may read |
| old snapshots | keeps the overwritten versions only of tables that they may read |
| connections, and memory for requests | gives way to those who hold less |

| what | limit |
|---|---|
| tokens of one user | 32. The first to expire makes room if it has expired, or if it and the new one are the issuer's. A request that still uses it is refused |
| a user's groups; a group's name | 256 from the issuer, and as many from administrators; 200 bytes |
| loads and saves under way | 256 |
| tags; streams and their records | see tags and streams |
| tables, columns, presplit ranges, loads and saves under way, or their parts, of one user who is no administrator | half of the cluster's limit |
| parts of one load (a page has a part for each range that it touches); cuts of one presplit | about 900,000; 100,000 |
| parts of all loads under way, for each GiB of `node_memory_bytes` | about 300,000; up to 700,000 with many nodes, and 16,000 with the longest keys. Many ranges and columns leave down to a third of that |
| columns of all tables, for each GiB | about 3,200,000 with names of 10 bytes, and 640,000 with the longest. They share this room with presplits and loads, which leave them an eighth |
| the same, whatever the memory | 240 MiB, at 6 bytes beside each name, less what ranges take |
| ranges that presplits can give a cluster, for each GiB of `node_memory_bytes` | about 200,000; up to 360,000 with many nodes, and fewer with keys of over 16 bytes |
| the same, whatever the memory | about 1,000,000, or 64 MiB of the keys at which they begin |
| ranges at which a cluster stops splitting them | about 1,800,000, or 112 MiB of those keys |
| clients' connections to one node | `max_client_connections` |

`tests/system/test_sandbox.py` gives job code `ctypes` and tries files, sockets, processes and signals. `test_shared_processes.py` tries to
outlast a reset, and searches processes' memory for another user's secrets.
`./dev fuzz [SECONDS]` runs libFuzzer under ASan and UBSan, with checksums switched off, on frames and messages,
segments, values, workers' results and clients' records. It draws new seeds, where CI has a fixed seed and number of inputs.

A page with many parts, or one that the log has refused, asks the leader for room (`cluster/state/load_room.h`). It waits if a trim would make some, or the end of other loads of its user or its table, or of any loads if it is an administrator's.
Of those that have been idle for a sixtieth of `load_timeout`, the leader abandons as many as it takes, so a killed load makes way for its rerun. Only an administrator's page ends another user's load. A waiting page gets `Unavailable`, and is sent again, if other requests need its memory. Otherwise the page gets `LimitExceeded`.
