# Journal

One file for each key decision: the problem, the options and their numbers, what failed, and why one was chosen.

## The store

- [Cancelling by destroying the frame](tasks-and-cancellation.md)
- [One port, one connection, three lanes](transport.md)
- [Recovering the commit log from disks that go back](commit-log-recovery.md)
- [Fast failover without false elections](commit-log-timing.md)
- [Two relays a cell, and credit in place of a throttle](two-relays-and-credit.md)
- [Room to drop a table on a full disk](disk-reserve.md)
- [Writes that could not be delivered](undeliverable-writes.md)
- [Stalls of the event loop, and slow clients](stalls-and-slow-clients.md)
- [A disk from when the log had other voters](earlier-voters.md)
- [A founder that nobody vouches for](lone-founder.md)
- [Getting writes from intake chunks to replicas](delivery.md)
- [The write path at 1,000 one-core nodes](writes-at-scale.md)
- [Keeping 1,000 nodes away from the commit log](gates.md)
- [When intake chunks may go](trimming.md)
- [What a segment holds, and how](segment-format.md)
- [Reading only what a cold scan needs](cold-reads.md)
- [Scanning while writes stream in](scanning-under-ingest.md)
- [What fresh writes cost a scan](cost-of-fresh-writes.md)
- [One append-only delta for each replica](deltas.md)
- [Retention without writing deletes](retention.md)
- [Values that a file spells in two ways](ambiguous-values.md)
- [Entries that a build cannot read](mixed-builds.md)
- [What a written record costs](ingest-cost.md)
- [Balancing without shuffling](balancing.md)
- [1,000 node processes on one machine](thousand-processes.md)

## Running jobs

- [Choosing a cover](cover-planner.md)
- [When to give a node's work to another](retries.md)
- [From 107 machines to 1,000](thousand-machines.md)
- [Whose piece runs next](piece-queue.md)
- [Processes for job code](sandbox.md)
- [A driver for more than one job](reusing-drivers.md)
- [The fixed costs of a job](fixed-costs.md)
- [Sending a function to the cluster](sending-a-function.md)
- [Rebuild and compare](rebuild-and-compare.md)
- [The order of sent sets](order-of-sent-sets.md)
- [Comparing with a fresh library](a-fresh-library.md)
- [Views and aliases](views-and-aliases.md)
- [Scratch tables: moving rows, losing nodes and bounding memory](scratch-tables.md)
- [What an exchange costs each node, and how it grows](exchange-cost.md)
- [State far beyond the memory limit](small-memory.md)
- [Long lists by key](long-lists.md)
- [Values that were still handled whole](typed-parts.md)
- [Jobs that return a long list](large-results.md)
- [What still ran in the driver](drivers-share.md)
- [A safety net for loops that cannot be split](picking-records.md)

## The splitter

- [Sinks and handlers: what a pass sends back](effect-logs.md)
- [Sums of which only the top is wanted](leaders.md)
- [Carried state: guess, check, repair](carried-state.md)
- [Repairs and float sums across many pieces](repair-rounds.md)
- [Catching a loop at the table, not at the `for`](loop-entry.md)
- [Standing in for a collection that is not in the driver](held-collections.md)
- [Finding folds: evaluate the code, do not match it](finding-folds.md)
- [Regrouping: a log's replay is one more loop](regrouping.md)
- [Groups that open and close, in place of lists and boxes](closing-groups.md)
- [Splitting a hot key whose state grows](hot-keys.md)
- [A few large groups, ranks, and loops that need no order](few-large-groups.md)
- [What a row of large state costs](cost-per-row.md)
- [Rows without boxes](typed-rows.md)
- [Shuffles, broadcasts and lost nodes on many machines](shuffles-and-broadcasts.md)
- [Fewer rows, and cheaper ones](fewer-rows.md)
- [Views: not building the adjacency dict](views.md)
- [Graph work that the driver was still doing](graph-work.md)
- [Hubs in joins, lengths, and stacks that a pass made](hubs-and-lengths.md)
- [Native code: values, types and memory](native-types.md)
- [Native code: the filter and the sums](native-filter.md)
- [Text without interning](loose-text.md)
- [Patterns in PCRE2](patterns.md)
- [Times, Decimals and other library values in native code](library-values.md)
- [A flat interpreter for the Python engine](python-engine.md)
- [What a record costs](cost-per-record.md)
- [Fewer instructions for each record](vector-scans.md)
- [Float sums with one scan](kept-addends.md)
- [Reading less, and computing on fewer rows](late-columns.md)
- [Several loops, one scan](shared-scans.md)
- [Floored balances and best segments](bounded-sums.md)
- [What each optimisation gains by itself](each-switch.md)
- [Specialising on structure, and which optimisations earn their place](specialising.md)

## The service

- [Tokens and rights without a round trip](access.md)
- [Progress, listings and pictures, at no cost to the job](watching-jobs.md)
- [One analyst's 100 heavy jobs](noisy-neighbours.md)
- [One memory budget for each node, and heavy jobs in order](memory-budget.md)
- [Reading files as people save them](messy-files.md)
- [Timing each way in and out](interfaces.md)
- [Trained models as plain Python](trained-models.md)
- [A second table in a job](second-tables.md)
- [Replacing a saved table](saving-again.md)
- [Fuzzing the decoders](fuzzing.md)

## Checking and measuring

- [The baseline](baseline.md)
- [A yardstick that nobody has tuned to](wide-set.md)
- [Processor time for each job](cpu-per-job.md)
- [Looking for wrong answers that the generator cannot make](exactness-review.md)
- [Identity across copies](identity.md)
- [What a fault adds to a wait, on real processes](fault-waits.md)
- [The history checker](history-checker.md)
- [Simulating the whole store](simulating-the-store.md)
- [First scores on unseen jobs](unseen-jobs.md)
- [The first runs on separate machines](separate-machines.md)
- [Fewer messages on a busy cell](busy-cells.md)
- [A new user's trial](new-user-trial.md)
- [An analyst's trial](analysts-trial.md)
- [Tests that wait for the fault, and CI without idle tails](ci-time-and-races.md)
- [A review of the design, the defaults and the docs](design-review.md)
- [Newer clients: accept what has been shown to agree](newer-clients.md)
- [Newer clients: differences that only the data brings out](newer-clients-at-run-time.md)
- [Cliffs: everyday spellings that fell out of parallel, native code](cliffs.md)
