# Tests that wait for the fault, and CI without idle tails

## A test that lost ten times

`test_intake_chunks_complete_replicas_whose_relay_has_stopped` paused each of five nodes twice, and passed if
any job read intake chunks. It looked like ten tries, but only the relay's two counted. In the failed run the
logs show that pausing the leader had made the relay the leader, both times. The next write then waited for an
election, and meanwhile another node took over as relay.

| option | result |
|---|---|
| more tries, or skip the leader | still a race |
| heartbeats an hour apart from the start | the log never got its five members in 1 of 3 runs on two cores |
| start normally, then restart with heartbeats an hour apart | no takeover is possible; 24 of 24 runs passed. Chosen |

Whether the receipt counts an intake chunk still depends on which message arrives first, so that check moved to
the simulator.

The new test then hung, and I first blamed its odd setting. It was a real fault that the heartbeats had been hiding.
A head avoided every holder that had refused for lag, and stayed for its request to the paused one until that became
a suspect: 3.2 s in the simulator, and for ever if only the head cannot reach it. It now asks lagging holders again.

## Faults in the middle of a job

Several tests calibrated a job to take a second and hoped to inject the fault in time, which gets harder with every
gain in speed. I tried an endless record as the gate. It failed 4 times in 40, because a piece hands such a record
to the driver. Freezing the idle workers with SIGSTOP works: the share of each node waits until the test releases it,
and the probe `jobs.piece_overran` says that it has arrived.

## Where the time went

A cold run took 1,227 s on 32 cores, of which I estimate that processor work explains 420 s.

| guess | measured | done |
|---|---|---|
| a precompiled header | no gain above the noise on four files: most time is in templates and code generation | no |
| dropping `-g1`, or outlining the address checks | no gain | no |
| dropping UBSan's pointer checks, which ASan mostly repeats | 11 to 17% of two files' compile time for `vptr`, `function` and `object-size`; 22 to 28% with `null` and `pointer-overflow` | the first four |
| single slow tests | under the sanitizers one took 254 s and one 153 s, of 1,563 s for all 856 | a coarser cut there; seeds side by side |
| whole test programs as ctest's units | four took 98 to 145 s under the sanitizers | four shards each |
| xdist's long runs of neighbouring tests | 721 s of tests took 173 s on 6 processes | one test at a time |

Clang-tidy costs about as much as the build, and now fills the gaps at the lowest priority. The tests that start
clusters could overlap with compiling too, which would save about a minute. I left them alone on the machine,
since one starved election costs a whole run.

## Release 0.4

A cold run had grown to 32 minutes. These changes were timed only on a machine with other work, so their sum on an idle one is unmeasured.

| change | evidence |
|---|---|
| precompiled headers, in the sanitized build | ten files, drawn at random, took 64 s in place of 92 with the ordinary flags. There are many more small files now. Clang-tidy gained nothing (76 s against 78). The ordinary build does without, so that it finds a missing `#include` |
| 16 shards for seven test programs, and the longest first | the four sanitized shards of `jobs_test` took 499 to 741 s, and ended last |
| the ordinary tests start during the sanitized build | their longest single tests take minutes |
| clang-tidy runs on half of the cores, and only the bursts wait for it | all 1,932 tests with clusters passed at a load average of 150 |
| the three newer clients run side by side | 30, 76 and 124 s in turn outlasted the clusters' 215 s |

Not done: ASan's stacks of allocations take 5 to 9% of the sanitized tests' time, but a report is of little use without them.

A fault script that sometimes failed its set-up was no fault of the product. It picks a free port, closes it and gives it to a node; in 1 of about 500 starts the port was taken meanwhile.

## After release 0.5

CI had refused two of five submissions, each for one test. Three causes were in the product: [two accounts of a driver's time](bugs/promise-1200-two-accounts-of-a-drivers-time.md),
[page files that hung on a sample](bugs/hang-1201-a-sample-chose-who-got-page-files.md) and [ports](bugs/promise-1202-up-took-a-stopped-nodes-port.md). The tests that changed are [listed](weakened-tests.md#since-release-05).

All cluster tests then ran once at a load of 70 to 100 on 24 cores, which is far more than CI's. Of about 2,550, two failed by chance.

| test | cause |
|---|---|
| `test_a_job_that_timed_out_counts_for_its_user` | I guessed the light user's cold driver. But that user had 12 to 19 ms in every run. The heavy job is stuck in its driver, which got as little as 5% of a core |
| `test_bursts_of_large_writes_wait_for_memory` | a read waited over 30 s for the flush, which is [hang-10](bugs/hang-10-stalls-under-bursts.md) |

The seven tests of `test_costs.py` that must reach a state within a timeout of 2 to 5 s passed 56 runs of 56 at that load, and are unchanged. No way to make a deadline pass on demand was built:
a jump of the node's clock would also fire its other timers. Two sleeps stay, in `test_full_disks.py` and `test_library_files.py`. No event shows there, and a slow machine makes them check less, but not fail.

### Stalls

Neither test that had failed on a stall did so again. At that load the longest turn took 12 to 14 ms in `test_ten_thousand_chunks…`, and 3 to 5 ms in `test_a_result_past_the_nodes_room…`, against the failures' 52 to 81.
I suspected that the second frees its 215 blocks of 1 MiB in one turn, but four runs showed no such turn. So the cause is unproven, and the earlier traces point to neighbours. Both now run alone.

| a measure that leaves out the host's pauses | result |
|---|---|
| count the timer's ticks that the thread gets | **rejected.** On a busy machine, 60 ms of real work got as few as none, and often under 30 ms' worth. It would hide real stalls |
| look for jumps of the thread's clock | none over 8 ms in 90 s, with or without touching fresh pages |

Running alone did not help. [The cause](bugs/test-7-a-stall-that-was-the-kernel-s.md#memory-that-the-host-had-taken-back) seems to be fresh memory.

### The schedule

| change | evidence |
|---|---|
| 13 cluster tests at a time on 32 cores, not 10 | they took 537 s, and clang-tidy ended 183 s before them. By proportion that saves about 120 s |
| a cluster's files are removed 16 at a time | the disk discards each file's blocks at once. 600 files took 1.5 and 1.8 s in turn, and 0.17 and 0.21 s so. One test's 8,500 had taken 38 to 55 s |
| a stage needs only its programs | a failed linter or unit test had hidden the cluster tests |
| not done: cluster tests beside the sanitized build and tests | those keep all cores busy, and clang-tidy would then have no gap to fill. They also free much memory, which counts as others' stalls |

### A cold run of 52 minutes

With no compiler cache, CI took 3,131 s on 32 cores, against 31.5 minutes with one. The stages that only compute ended at 2,234 s, and clang-tidy at 2,707. Each stage now prints its processor time.

| option | measured | done |
|---|---|---|
| a precompiled header of the standard library in the ordinary build | nine files on a busy machine: 241 s became 224 | no |
| find the dear templates | of 506 s for 24 random files, headers took 218 and the back end 161. No template family took over 17 | nothing to cut |
| unity builds | not tried. They would save most of the headers' share, but files' own names collide, and every edit would rebuild a group | no |
| keep clang-tidy's checks out of system headers, by a plugin of 35 lines | four files: 35.7 s became 19.2. It reported the same 12 planted faults, one in a header | yes |
| under the sanitizers, give each of a check's four ways one size of piece in place of three | a third of the runs. Every case still runs, and the ordinary build and `./dev sanitize` cross all twelve | yes |

### Failures at a load of 100

| test | cause |
|---|---|
| `test_a_child_that_is_forked…` | the child ended with status 1 and no message. A fork from a thread that Python did not start does just that, and with `-v` xdist can run its tests on one. CI uses `-q`. It passed 30 runs of 30 so |
| one case of `test_heavy_hitters.py` | it expected that a key is not seen as heavy, which holds on only 4 seeds of 12. It now needs eight seeds to give the total up or not reach it. Why that one run differed is unknown |
| `test_a_lost_range_is_reported…` | a restarted node's first job took over its timeout of 4 s. Unchanged |
| `test_segments_that_fail_to_be_read…[False-3]` | **unknown.** One node of three never reported the damage, though the range had no copy in reach. It may have lacked the load's part, and merged its files as they were listed. 36 more runs got past that point |
