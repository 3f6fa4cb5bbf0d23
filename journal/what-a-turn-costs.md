# What a user's turn costs a worker, and compiling on mixed processors

**The problem.** 300 users got 77% of one user's rate, against a goal of 90%. **That is still missed.** The cluster is that of [busy ranges](busy-ranges.md), with the whole everyday mix.
Figures are samples of `perf record` on the nodes' cores, in ms for each job and node, from one run each. A node had about one reset for each job.

| | one user | 300 |
|---|--:|--:|
| workers | 7.7 | 10.2 |
| of that, the kernel's search for written pages | | 0.7 |
| copying and clearing them | | 0.7 |
| page faults | 0.2 | 0.5 |
| new pages for kept addends | | 0.3 |
| drivers, which a large cluster spreads over all its nodes | 4.8 | 5.3 |
| the node's event loop | 2.0 | 2.9 |

I had suspected forks, exits and loading code. Without writes, exits and loading were each under 0.05. Checksums took 1.0 with one user and with 300, so resets do not add to them.

## The search

With cold caches, `PAGEMAP_SCAN` takes 230 to 330 ns for each mapped page if it must tell a file's page from a written one, and 20 if not. So it pays for pages that were only read.

| option | result |
|---|---|
| **segments' footers in read-only memory**, which is not searched (`worker/read_only.h`) | kept. A busy worker's mapped, writable saved pages fell from 14.8 MB to 10, and the search from about 0.7 to 0.4 |
| unmap the saved pages at one reset in 32: "Try unmapping saved pages at one reset in 32" | 0.41 to 0.37 in workers, and 0.31 to 0.34 in drivers. Removed |
| a heap of huge pages, given up at each reset: "Try huge pages for a shared process's heap" | searching, clearing and faults fell from 1.21 to 0.78, but workers' total was 8.42 against 8.34. A huge page may also wait for the kernel to make room. Removed; worth a trial on quiet machines |
| soft-dirty bits | this kernel is built without them |
| clear only the heap that the turn says it used | reasoned about only. An honest job would protect itself, and the next would have to trust no byte there. It weakens the simple argument for a reset |

## Mixed processors

A node whose processor differs from the driver's node's compiles each program again, once. Fresh parameters do not: in a warm mix LLVM took 0.05.

"Try compiling for AVX2 everywhere once a peer lacks AVX-512" shares one compilation. It was removed without being timed, and its own test did not yet pass.
Code for AVX2 [costs 0.7 to 2.5 ns a record more](cost-per-record.md), so one old machine would slow every scan on all the others. Sharing would win only where nearly every job is new code.
A program's first job could use the shared code and later ones the node's own; that was not built.
