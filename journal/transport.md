# One port, one connection, three lanes

The first three were decided by reasoning, not measured against the alternatives.

**One port.** With separate ports for nodes and clients, the layout would have to carry two addresses
for clients to find other nodes. One address serves both, told apart by the first byte. TLS then has
to accept a client without a certificate, so the node protocol checks for one itself.

**Lanes.** A heartbeat must not wait behind a segment. A second connection for bulk would double
descriptors and handshakes. Instead, three lanes by size take turns every 128 KiB. The kernel's send
buffer is still shared. A test shows a small call overtaking one of 20 MiB.

**Ports for `up`.** Port 0 gives a port from the range that outgoing connections use, so a stopped
node's port could be taken before it returns. `up` draws below that range, listens itself, and hands
the socket to the node, so concurrent runs cannot race.

## The allocator

Page clearing was 17% of a node's time under heavy writes, and I expected mimalloc to win. Three
nodes took 1.5 million records of 645 bytes (100,000 keys, overwritten), from six clients in packed
batches of 5,000. Two alternating runs each, on a shared 32-core machine with a load near 17:

| allocator | records a second | CPU of all nodes | one node's private memory |
|---|---|---|---|
| glibc | 240,000; 222,000 | 67; 69 s | 0.9; 1.1 GB |
| glibc, with higher mmap and trim thresholds | 254,000; 237,000 | 63; 65 s | 1.1; 1.0 GB |
| mimalloc 2.0.9, preloaded | 153,000; 149,000 | 96; 100 s | 0.6; 0.4 GB |

mimalloc lost by a third; I did not find out why. The thresholds gain 6%, about the spread between
runs, and would reach the sandboxed workers too. The allocator stays as it is. Half the time was in
merging and encoding segments. On the same cluster at rest, from Python, a health check took 0.1 ms, a
get 0.5 ms and a write of one record 3 ms.

## JSON

Parsing a job's parameters and printing them again would turn a big integer into a float, silently.
So parameters and JSON results pass through as text, and a record's numbers stay text until the
column's type is known, which also keeps a decimal's digits.

## The rules as of 0.6

A message has at most 256 MiB. Messages of up to 32 KiB, up to 2 MiB and larger queue in three lanes,
which take turns by the frame. On a slow link, frames and the kernel's queue shrink to what it carries in 40 ms; a call that carries records is not timed while large messages move, of which their receiver tells the sender every 50 ms; a chunk that is given up on is withdrawn, even in mid-message; a call into a full lane fails with `kOverloaded`. A request may run
twice, late or out of order.
