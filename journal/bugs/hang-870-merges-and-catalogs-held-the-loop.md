# hang-870: Merges and catalogs of ten thousand ranges held the event loop

**Found by** `test_ten_thousand_chunks_are_covered_while_ranges_split_merge_and_move`, in one of three runs on a busy machine.

**How it showed.** A node stalled for 52 ms, against a limit of 50. That did not repeat, so which of the causes below it was is not known.

**Cause.** The long turns of that test were matched with `perf` samples. Four kinds of work took over 25 ms:

| work in one turn | longest before, ms | fix | after, ms |
|---|--:|---|--:|
| merging replicas: a turn settled up to 1,024 ranges, reckoned at 10 µs each, but a merge takes about 100 µs | 31 | 48 merges in a turn; the other replicas serve unmerged meanwhile | 17 |
| building the catalog for an estimate of the table's size | 38 | from 1,000 ranges the estimate adds up the outlines, and the chunks' memory is reserved at once | 20, when it is prepared |
| planning a relay, at times with the catalog built again in the same turn | 38 | `prepare` looks at the layout again after its wait; costs come from the last catalog; a prediction skips the parts outside its keys | 18 |
| dealing one write to 7,500 replicas | 28 | it goes on from the last replica, in place of a search for each | 23 |

Those are four runs before and three after, at different loads of the machine. Only the merges grow when a node lags, as it then gets several rounds of the balancer at once.

**Tried, and left out.** Building catalogs on another thread from 2,000 ranges: jobs that begin together would each build one.
Applying a write in several turns was weighed and not built. It would let replicas get ahead of the view on the path of every write.

**What is left.** One write to thousands of ranges, a presplit, and a plan that is made again after a holder has failed still take one turn each. Slow page faults alone took a turn to 35 ms.

**The test can still fail.** Afterwards it failed in 1 of 12 plain runs, whose message was not kept, and in 4 of 37 under `perf`, with stalls of 50 to 81 ms. The virtual machine had a load of 50 to 110 on 32 cores, and its host took 12% of the time in most of them.
One stall was the write to 7,500 replicas, at twice its usual time. The other three had at most two samples, or 7 ms of work. For two of those it was checked that no samples were lost.
So the thread's clock seems to count time in which the host did not run the core. In 150 s on the same cores, that clock jumped by up to 31 ms in a loop that only read it, and by up to 43 ms across the touch of one fresh page.
Such a jump can fail any cluster test. The measure and its limit are unchanged.

**Test.** `Replicas.HundredsOfMergesAtOnceAreMadeInTurns` failed without the bound on merges. The other changes alter only time, and have no test but the one that found this.

**Cost.** A burst of merges takes a node 30 ms longer for every 48, unless writes come sooner. Untimed.
