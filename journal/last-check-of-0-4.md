# The last check of release 0.4

A model that had written none of the product ran [the history checker](runs-of-0-4.md#the-history-checker), and extended [the second checker](features-together-under-faults.md), which is not in the repository.

| added | check |
|---|---|
| 16 jobs on 320,000 changing records, with large state, parameters of up to 180,000 items, NumPy or pandas; some on a sample, or picked up by another client | CPython on the replayed snapshot |
| counts, heads and samples | the same replay |
| a node misses a purge | it is asked for the table until it answers, and is then frozen while its files are searched |
| a table is backed up, dropped and restored during the faults | it equals what was written |

## On `478b51af`, for 200 s each: no violation

| | 5 nodes | 20 nodes in 7 cells |
|---|--:|--:|
| faults | 14 | 13 |
| batches | 1,163 | 962 |
| gets, scans, counts and heads | 541 | 522 |
| short / long / large jobs | 136 / 14 / 39 | 116 / 14 / 52 |
| saves in the mode `update` | 20 | 16 |
| purges with the disks searched / missed by a node | 5 / 2 | 4 / 2 |
| restores during faults | 6 | 6 |
| stream records | 8,052 | 7,730 |

The seven cells took 112 shuffles of two hops, 16 mirrored broadcasts and 39 mirrored sides. With four batches taken out of that history, the checker reported 343 violations.
Not covered: separate machines, real power cuts, wrong clocks, S3, a real Kafka broker, and cells of 16 or more.

## On earlier builds

- One bug: [a purge left keys in a former member's log](bugs/promise-keys-in-a-former-members-log.md). Since its fix, no purge has left more keys than the table had ranges.
- One submitted job could not be picked up by a second client, which got a clear error. Its node was killed 0.3 s after `submit` began, which fits the [0.2 s before a job has a copy](../docs/guide/long-jobs.md#the-drivers-node).
- One run stalled for minutes just after a node returned with an empty disk, which looked like a bug. The kernel's log showed that other programs had taken all the machine's memory. With the same seed it then met 36 faults, and all 304 large jobs were exact.
