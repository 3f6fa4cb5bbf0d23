# A limit of zero from a driver crashed the node's merge

Found by CI's fuzzer of replies, in a run of five seconds. Release 0.2 has the same code.

**How it showed.** A segmentation fault in `BestFolder::emit`, which read the worst of no calls.

**Cause.** A node merges the pieces' results with options that the job's sandboxed driver sends. A driver never sends a limit under 1, and the node relied on that.
So it took a driver that job code had taken over. With `kFirst`, the same limit could fail a check and abort the node.

**Fix.** `merge_partials` refuses such options where it checks their number. The other options are safe at any value.

**Test.** `MergePartials.RefusesADriversLimitOfZero`, which crashes without the fix. **Cost.** None that could be measured: one comparison for each sink of a merge.

**The same mistake elsewhere.** The fuzzer never reached withheld results, `divide_seed`, runs of floats, leaders, carried variables or results with too many rows, all of which
a node handles for a sandbox. It now has seeds for them. [Fuzzing the decoders](../fuzzing.md) has the longer runs.
With them it found one more fault, in 140 million inputs: a signed overflow in `fuse`, of a position that a worker sends. That sum is now unsigned, like its later uses. Only the fuzzer's input shows it.
