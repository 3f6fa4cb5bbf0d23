# Journal

One file for each design decision: the problem, the options and their numbers, what failed, and why one was chosen. An entry tells
how things stood when it was written; the [docs](../docs/internals/architecture.md) describe the product as it is. [Bugs](bugs/README.md) have an index of their own.

## The twelve that matter most

| entry | what it decided |
|---|---|
| [Catching a loop at the table, not at the `for`](loop-entry.md) | CPython starts the job unchanged, and a loop is taken over only when it asks the table for a record. So set-up, generators, `break` and exceptions need no code of their own. |
| [Sinks and handlers: what a pass sends back](effect-logs.md) | Pieces log calls, folds compress the log, and the analyst's own code replays it. No container is ever merged, so order, types and exceptions are CPython's. |
| [Finding folds: evaluate the code, do not match it](finding-folds.md) | Updates are evaluated symbolically. A list of idioms would have missed the spellings of unseen jobs. |
| [Carried state: guess, check, repair](carried-state.md) | A piece guesses the state that earlier records leave, and an answer is a chain of pieces whose seams match bit for bit. A wrong guess costs a round, never a wrong answer. |
| [Regrouping: a log's replay is one more loop](regrouping.md) | A large log becomes a table, and its replay is planned like any loop. Large dicts, joins and other keys are one mechanism. |
| [Standing in for a collection that is not in the driver](held-collections.md) | A large collection stays in the cluster behind a stand-in that is no dict, so that C code cannot read it as an empty one. |
| [The exchange in hash buckets](hashed-exchange.md) | Shuffled rows are packed and divided by hash, not sorted. The hash leads the key's encoding, so rounds and cuts needed no change. |
| [Native code: values, types and memory](native-types.md) | Types are predicted, and checked on every load. A wrong prediction hands one record to Python. |
| [Recovering the commit log from disks that go back](commit-log-recovery.md) | Disks may come back old or empty, which Raft does not allow. One wider quorum rule covers that, in place of a second protocol. |
| [Getting writes from intake chunks to replicas](delivery.md) | Replicas pull writes by key through their cell's relay, so a stale layout cannot lose one. |
| [Choosing a cover](cover-planner.md) | Quotas for each set of holders and one walk in key order balance a scan, at a cost that hardly grows with the catalog. |
| [When to give a node's work to another](retries.md) | A round pings whoever it waits for. Timeouts and percentiles cannot tell a busy node from a dead one. |

## The store: network and commit log

- [Cancelling by destroying the frame](tasks-and-cancellation.md)
- [One port, one connection, three lanes](transport.md)
- [Stalls of the event loop, and slow clients](stalls-and-slow-clients.md)
- [Fast failover without false elections](commit-log-timing.md)
- [A slow leader resigns](slow-leaders.md)
- [A disk from when the log had other voters](earlier-voters.md)
- [Trusting only the newest log](trusting-only-the-newest-log.md)
- [Refusals that would close loss-10 and loss-14](refusals-after-a-rollback.md)
- [The stall after an election, and the cells' keys](stall-after-an-election.md)
- [Keeping 1,000 nodes away from the commit log](gates.md)
- [Entries that a build cannot read](mixed-builds.md)

## The store: writes

- [Two relays a cell, and credit in place of a throttle](two-relays-and-credit.md)
- [Commits skip the relays, slow relays are replaced, and credit is a backstop](slow-relays.md)
- [A cell that is slow as a whole](slow-cells.md)
- [8,000 nodes and 400,000 ranges in the simulator](the-real-size.md)
- [A write whose cost does not grow](vouching-at-any-size.md)
- [What giving up a range keeps](what-giving-up-keeps.md)
- [Work on an event loop that grew with the cluster](nothing-grows-on-a-loop.md)
- [Two timed tests that failed when the random draws moved](two-timed-tests.md)
- [Writes that could not be delivered](undeliverable-writes.md)
- [The write path at 1,000 one-core nodes](writes-at-scale.md)
- [When intake chunks may go](trimming.md)
- [Trimming past a minority](leaving-behind.md)
- [What a written record costs](ingest-cost.md)
- [Pacing a table that outruns one range](pacing-a-table.md)
- [Room to drop a table on a full disk](disk-reserve.md)

## The store: segments and scans

- [What a segment holds, and how](segment-format.md)
- [Reading only what a cold scan needs](cold-reads.md)
- [Scanning while writes stream in](scanning-under-ingest.md)
- [What fresh writes cost a scan](cost-of-fresh-writes.md)
- [One append-only delta for each replica](deltas.md)
- [The holders of a busy account](busy-ranges.md)

## The store: placement

- [Balancing without shuffling](balancing.md)
- [Changing many ranges at once](changing-many-ranges.md)
- [Far holder sets, carried in the command](far-holder-sets.md)
- [A node for every eight cores](a-node-for-every-eight-cores.md)

## Tables

- [Updates without a second kind of version](updates.md)
- [Tags keep only what they see](tags.md)
- [Erasing a customer](erasing.md)
- [Retention without writing deletes](retention.md)
- [Samples by the leading key](samples.md)
- [Replacing a saved table](saving-again.md)
- [A second table in a job](second-tables.md)

## Files, backups and streams

- [Backups that read less, at a tag, and with a key](backups-that-read-less.md)
- [Reading files as people save them](messy-files.md)
- [No value is changed, and no row left out, on a guess](no-guesses-in-loading.md)
- [The loader's and the models' last guesses, reviewed](no-guesses-reviewed.md)
- [Values that a file spells in two ways](ambiguous-values.md)
- [Timing each way in and out](interfaces.md)
- [Parquet on many cores and machines, and exports that stream](parquet-on-many-cores.md)
- [Backups by the nodes, which add only what changed](backups-by-the-nodes.md)
- [Streams from Kafka, exactly once](streams-from-kafka.md)
- [What backups and streams assume of S3 and Kafka](s3-and-kafka-reviewed.md)
- [What a stream can know of its topic](what-a-stream-can-know.md)
- [One snapshot for a query that another library runs](one-snapshot-for-a-foreign-query.md)

## Jobs: processes and fixed costs

- [Processes for job code](sandbox.md)
- [A driver for more than one job](reusing-drivers.md)
- [Many users on one node](many-users.md)
- [What a user's turn costs a worker, and compiling on mixed processors](what-a-turn-costs.md)
- [Sending a function to the cluster](sending-a-function.md)
- [Rebuild and compare](rebuild-and-compare.md)
- [The fixed costs of a job](fixed-costs.md)
- [A job's fixed costs, from the call to the value](fixed-costs-from-call-to-value.md)
- [Large parameters, results and saves](in-and-out.md)
- [Saves by the nodes that have the rows](saves-by-the-nodes.md)
- [Why a lone job left the cores idle](lone-jobs.md)

## Jobs: scheduling, memory and faults

- [Whose piece runs next](piece-queue.md)
- [Ordering jobs across users, and shedding load](order-across-users.md)
- [One analyst's 100 heavy jobs](noisy-neighbours.md)
- [Fewer messages on a busy cell](busy-cells.md)
- [Backlogs by the clock](backlogs-by-the-clock.md)
- [One memory budget for each node, and heavy jobs in order](memory-budget.md)
- [Long jobs while nodes fail](long-jobs.md)
- [Young jobs pay nothing for recovery](young-jobs.md)

## The splitter: plans

- [A folder for each stage, and a record of plans](folders-and-recorded-plans.md)
- [Fewer steps](fewer-steps.md)
- [One planner, fewer steps, and what could be deleted](one-planner.md)
- [Chunks in other orders](chunks-in-other-orders.md)
- [Repairs and float sums across many pieces](repair-rounds.md)
- [Float sums with one scan](kept-addends.md)
- [Float addends that grew with the cluster](addends-at-scale.md)
- [Sums of several types in one sink](named-sums.md)
- [Groups that open and close, in place of lists and boxes](closing-groups.md)
- [State at keys that the leading key determines](local-keys.md)
- [Local keys were never local at scale](shared-keys.md)
- [Sums of which only the top is wanted](leaders.md)
- [A safety net for loops that cannot be split](picking-records.md)
- [Relays and streams, for state that needs the records in order](relays-and-streams.md)
- [A relay waited at each holder](lanes-without-queues.md)
- [Specialising on structure, and which optimisations earn their place](specialising.md)
- [Classes, caches, loggers and library values in a loop](team-code-in-loops.md)
- [Objects that a loop passes around](numbered-objects.md)
- [Containers that are never made, and whole records](containers-never-made.md)
- [Slices of the table, and rules as text](slices-and-texts.md)
- [One table of operations](table-of-operations.md)
- [Rounds that need not be](fewer-rounds.md)
- [Why unseen jobs had long plans](plans-of-unseen-jobs.md)
- [A budget for planning, and what a slip costs](planning-budget.md)

## The splitter: large collections

- [One flow for all of a job's modules](one-flow.md)
- [A guard on attributes that hold stand-ins](guarded-attributes.md)
- [What collections, passes and the driver permit, and why](permissions-of-collections.md)
- [What the driver does with large collections](what-the-driver-does-with-large-collections.md)
- [A trial and a design for lazy collections](lazy-collections.md)
- [Views: not building the adjacency dict](views.md)
- [Graph work that the driver was still doing](graph-work.md)
- [Hubs in joins, lengths, and stacks that a pass made](hubs-and-lengths.md)
- [Sets that are only measured](set-census.md)
- [Ends and ranks of sorted lists](sorted-lists.md)
- [Long lists by key](long-lists.md)
- [Jobs that return a long list](large-results.md)
- [What still ran in the driver](drivers-share.md)
- [State far beyond the memory limit](small-memory.md)
- [Large state: the cliffs mattered, and the cost of a row did not](unfolding.md)

## The splitter: hot keys

- [Splitting a hot key whose state grows](hot-keys.md)
- [Steps that grew with a hot key](steps-of-a-hot-key.md)
- [New code starts hurried](hurried-code.md)
- [Resets, system calls and writes, measured again](fixed-costs-measured-again.md)
- [Fresh writes made lanes long again](idle-pieces.md)
- [A busy key's sum was one piece's work](heavy-hitters.md)

## The exchange

- [Scratch tables: moving rows, losing nodes and bounding memory](scratch-tables.md)
- [What an exchange costs each node, and how it grows](exchange-cost.md)
- [The exchange's figures in release 0.1](exchange-figures-of-0-1.md)
- [What a row of large state costs](cost-per-row.md)
- [Rows without boxes](typed-rows.md)
- [Values that were still handled whole](typed-parts.md)
- [One-step shuffles, mirrored broadcasts and cheaper rows](shuffles-and-broadcasts.md)
- [Hash buckets in place of sorted parts](hash-buckets.md)
- [One deal fewer, and few owners](one-deal-and-few-owners.md)
- [Pieces deal their own rows](dealing-in-pieces.md)
- [Narrow rows](narrow-rows.md)

## Native code and the Python engine

- [Native code: the filter and the sums](native-filter.md)
- [What a record costs](cost-per-record.md)
- [Fewer instructions for each record](vector-scans.md)
- [Reading less, and computing on fewer rows](late-columns.md)
- [Text without interning](loose-text.md)
- [Patterns in PCRE2](patterns.md)
- [Times, Decimals and other library values in native code](library-values.md)
- [A trial and a design for flat state](flat-state.md)
- [Flat state in the machine, and objects as columns](flat-machine.md)
- [Small gathers, and other short cuts in native code](small-gathers-and-other-short-cuts.md)
- [A flat interpreter for the Python engine](python-engine.md)
- [Short filters, gates and searches](short-filters-and-gates.md)
- [The hash of a word, and the vector state after a checksum](word-hash.md)
- [Iterators, slices and reductions stay out of the heap](values-in-registers.md)
- [State in classes costs what plain state does](state-in-classes.md)
- [What the switches of native code and the specialiser gain](measured-switches.md)

## Pythons, packages and models

- [Jobs run in the analyst's own Python and packages](environments.md)
- [Environments, tried by a second reader](environments-tested-as-a-user.md)
- [Jobs with packages, at first sight](packages-at-first-sight.md)
- [Scoring in the analyst's own batches](batches-for-packages.md)
- [NumPy's numbers and arrays in loops](numpy-numbers-and-arrays-in-loops.md)
- [Pieces take only what has a row](rows-for-pieces.md)
- [Trained models as plain Python](trained-models.md)
- [Newer clients: accept what has been shown to agree](newer-clients.md)
- [Newer clients: differences that only the data brings out](newer-clients-at-run-time.md)

## Users and operators

- [Upgrading while the cluster serves](rolling-upgrades.md)
- [Tokens and rights without a round trip](access.md)
- [Progress, listings and pictures, at no cost to the job](watching-jobs.md)
- [The page shows where time goes, and how old its figures are](page-shows-time-and-age.md)
- [A new user's trial](new-user-trial.md)
- [An analyst's trial](analysts-trial.md)
- [Who a user is, and changes that the log works out](users-in-the-log.md)

## Exact answers

- [Looking for wrong answers that the generator cannot make](exactness-review.md)
- [Identity across copies](identity.md)
- [One table of types at every border](one-table-of-types.md)
- [Views and aliases](views-and-aliases.md)
- [The order of sent sets](order-of-sent-sets.md)
- [Comparing with a fresh library](a-fresh-library.md)
- [Reading every rewrite for what it takes for granted](audit-of-rewrites.md)
- [What the lowering permits, and on what ground](permissions-of-the-lowering.md)
- [Inference takes an unknown step for anything](unknown-steps-in-inference.md)

## Checking

- [Simulating the whole store](simulating-the-store.md)
- [The history checker](history-checker.md)
- [The history checker has several users, and back-fills](history-users-and-back-fills.md)
- [Histories with cut links, lazy collections and large shuffles](histories-with-cut-links.md)
- [Histories with nodes that are left behind](histories-past-a-minority.md)
- [Crossing one morning's new mechanisms](crossing-new-mechanisms.md)
- [Updates, tags, purges, backups, streams and long jobs, together under faults](features-together-under-faults.md)
- [Checking counts, heads, samples and failing records](checking-counts-and-samples.md)
- [Fuzzing the decoders](fuzzing.md)
- [Tests that wait for the fault, and CI without idle tails](ci-time-and-races.md)
- [The tests of release 0.2, on this build](tests-of-the-last-release.md)
- [Were tests weakened for release 0.4?](tests-that-changed-for-0-4.md)
- [Tests that had been weakened](weakened-tests.md)
- [What the fixes of release 0.5 cost](what-the-fixes-of-0-5-cost.md)
- [Leads in the store, and what became of them](leads-in-the-store.md)
- [A review of the design, the defaults and the docs](design-review.md)
- [The work that followed release 0.2](refused-work.md)

## Measuring

- [The baseline](baseline.md)
- [A yardstick that nobody has tuned to](wide-set.md)
- [First scores on unseen jobs](unseen-jobs.md)
- [Processor time for each job](cpu-per-job.md)
- [300 users in every benchmark](benchmark-users.md)
- [What a fault adds to a wait, on real processes](fault-waits.md)
- [What the fixes since release 0.2 cost the job mix](cost-of-the-fixes.md)
- [Counting what grows with the cluster](growth-benchmark.md)
- [Rounds, writes and loads on earlier builds](earlier-figures.md)

## At scale

- [1,000 node processes on one machine](thousand-processes.md)
- [The first runs on separate machines](separate-machines.md)
- [From 107 machines to 1,000](thousand-machines.md)
- [300 users on 64 one-core machines](sixty-four-machines.md)
- [300 users on 200 one-core machines](two-hundred-machines.md)
- [Figures on separate machines before 0.4](machines-before-0-4.md)
- [What one job sends on 1,000 nodes](messages-of-a-job.md)
- [What fed on itself in large clusters](feedback-at-scale.md)
- [Some nodes took every table for empty](a-table-that-seemed-empty.md)
- [300 users on 1,000 machines](one-thousand-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [Signing on, and the ends of tokens](signing-on.md)
- [A team's code on many machines](a-team-on-many-machines.md)
- [The last runs of 0.6 on separate machines](last-runs-on-machines.md)
- [Midway, on a team's batch](midway-on-a-teams-batch.md)
- [The final score of release 0.6](final-score-of-0-6.md)
- [The last check of answers in release 0.6](last-check-of-answers-in-0-6.md)
- [The last check of release 0.4](last-check-of-0-4.md)
- [The last check of release 0.6](last-check-of-0-6.md)
- [Generating jobs where mechanisms meet](mixed-jobs.md)
- [The speed of releases 0.1 and 0.2](figures-of-0-1-and-0-2.md)
- [The figures of releases 0.4 and 0.5](figures-of-0-4-and-0-5.md)
- [Single runs on the way to 0.4](runs-of-0-4.md)
- [Weaker promises and contradictions in release 0.4](promises-of-0-4.md)
