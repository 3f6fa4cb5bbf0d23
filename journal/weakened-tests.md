# Tests that had been weakened

An audit of release 0.4 listed tests that were changed until they passed, and more were changed during the fixes that followed. A model that had written none of those changes put each old form back, and ran it.

## Before release 0.4

| test | what the old form did | now |
|---|---|---|
| `checkpoint_test`: five of eight cases had gone | cuts failed, at 1.53 times against 1.5 | all eight are back, and [hang-520](bugs/hang-520-a-round-waits-for-an-owner-that-was-replaced.md) is fixed |
| `test_erasing.py`: the order of the faults | the order was back, but `/ready` was still waited for | it is asserted at once again, and passed 12 runs of 12 |
| the history checker: no purge had to finish | | already mended: a purge after healing must finish, and the test needs one |
| the history checker: "its node restarted" excused any lost job | | the rule `kept_jobs` needs faults that explain the loss. Jobs were picked up at once, so few met a fault. A new run leaves them for 3 s among kills |
| seven tests without `stuck_shares` | on the defaults, 5 runs of 35 failed. Each waited for, or counted, a share that had rightly gone elsewhere | each runs both ways. The answer is checked in both, and the path where it is certain. 112 runs passed, twelve at a time on four cores |
| the client's tests without an environment | on the defaults, 45 failed on Python 3.11 and 127 on 3.13. Nearly all expect a stand-in or a refusal. Three were bugs: [wrong-521](bugs/wrong-521-asdict-keeps-a-record-on-python-3-13.md), [promise-522](bugs/promise-522-a-weekday-could-not-be-returned.md) and [promise-523](bugs/promise-523-an-environments-zone-was-taken-for-the-machines.md) | they run on both clusters. What a bare one must refuse, the default one must refuse alike or answer rightly. Eleven tests are marked `bare` |
| `state.txt`: a comprehension with `eval` | it is right on 3.11, and in an environment. From a newer Python on a cluster without it, it is refused by name, as 3.12 changed what `eval` sees there | both forms are there |
| the simulator: any hiding of segments excused a lost load | | the hiding must begin after a page was sent, and last into the very call that is refused. It hides every copy of such a page. 2,000 seeds pass, with one lost load among them |
| the stall clock excused 200 ms of soft interrupts | [earlier traces](bugs/test-7-a-stall-that-was-the-kernel-s.md#the-same-work-in-a-soft-interrupt) show it charging a node 44 ms of others' work. A loop beside processes that free 600 MiB did not repeat that. The test that led to the excuse also had a real stall, [hang-526](bugs/hang-526-thousands-of-files-unmapped-in-one-turn.md) | **only partly back:** it excuses 50 ms. Of 59 turns of over 20 ms under load, it shortened one, by 9 ms. The older excuse for calls on sockets is unchanged |
| `test_deleted_files_are_let_go` had gone | it passes, in 40 s | it is back unchanged |
| `sharing_test`: floods may delay 3.5 times, not 3 | it passes | 3 is back |
| `sharing_test`: overload on 6 nodes with 15 s, not 9 with 10 s, and for less time | the longer time passes. On 9 nodes, four seeds give 0.79, 0.74, 0.85 and 0.85 of useful work, against 0.8 | the time is back. The 9 nodes are the expected failure hang-525. Moving an unrelated timer made all four pass, so it is marked as a race |
| `rounds_test`: a scan behind 30 iterations, within 1.75 times | it fails: 3.3 times in the mean, and 4.7 at worst | the expected failure hang-524. It needs [a patience of 0.3 s](order-across-users.md#how-long-a-short-job-lets-older-ones-pass), which raised the p99 of all jobs by half |

## Since release 0.4

| test | verdict |
|---|---|
| `test_the_events_of_a_lone_node_get_copies_when_others_join` waited 60 s, not 10 | 10 is back. Beside 28 busy loops on four cores, the whole test takes 1.5 s |
| `test_only_an_attempt_of_the_same_request_gets_its_outcome` gave an attempt 60 s, not 0.6 | **the old test was wrong.** The transport's first share became the job's own timeout, which no client does. Under that load it failed 11 runs of 12, as the job rightly timed out. It now has 10 s, and each request is sent once, where both earlier forms tried again after `Unavailable` |
| `test_no_rule_is_set_by_one_clock_while_another_host_is_silent` ended in a refusal, not a rule | the refusal is right, but nothing showed that a rule can be set once the host is back. That is checked again, and so is the record |
| `replica_test`: blocks of at most 140 versions of 1 MiB, and a merge that was cut down | stricter: 6 MiB, and the merge is made and keeps every version |
| `test_a_partition_out_of_reach_counts_as_stopped_whoever_reads_it` | fair. It lets a new leader start its watch, and checks more nodes |
| `test_a_dump_keeps_what_is_at_the_ends_of_its_rows`, and floats in the names of folders | their fixes were undone. Both still expect the right outcome, as file-422 and file-455 |
| tests that damage a manifest also damage its copy | the same fault, now that there are two |
| loss-441's test waited 60 s, not 15, and hole-372's 60 s, not 8. The hot list's width of 5,000 had gone | all three are back, and pass |
| `test_streams.py`: two cases stop where they went on | stricter |
| `test_a_users_large_changes_wait_for_the_log_to_be_trimmed` holds the trim back with a killed node, not a distant flush | as strict, by a second reader (a model). The sizes, the 100 tries, the timeout and all three checks are the same, and both cases fail on 0.4. The old form relied on hang-662 |
| a commit through another table gets another message | stricter: both tables are checked |
| wrong-412's expected failure moved from `fees.ZONE` to `fees.first`, and the package `FEES` grew | stricter, by a second reader (a model). `ZONE` must now be refused by name, and every other case keeps its outcome. `fee()` adds `first`, so the new case shows a real wrong answer |
| `test_an_enum_whose_mix_in_has_an_init` is an expected failure only in part | stricter, by the same reader. It still compares `legs`, and now an alias, each value and the lookup by value. What is still refused stays a strict expected failure |
| `test_a_later_purge_does_not_hide…` holds the purge up with a stuck disk | **it was weaker**, by another second reader (a model), who also judged the rows below. It dropped the reason for the wait, and deleted the segments itself. The reason is back, and `test_a_missed_purge_is_done_while_a_later_one_waits` has a sound disk. Both fail if the node asks only about the last purge |
| `test_a_backup_after_a_purge…` removes backup 1, not all but two | as strict, by reading: there are three. It has two more cases |
| `test_an_emptied_partition…[empty]` became an expected failure | its checks are the same, but **the product is weaker**, as loss-362 says. It fails because the partition does not stop |
| `replacing_a_missing_field` expects another refusal | as strict: it must still be refused with its cause. It passes on 3.11 and 3.14 |
| `test_any_unseeded_draw…` became two tests | stricter: the old case must pass, twice. The new expected failure fails because the draw is answered |
| `as_text` also takes `str(labels)[0]` | stricter: with a table's `repr` taken out, only that part differs. It makes the job start again on lists, so `as_json` checks `json` alone |
| `Shares.APurgeWaitsOnly…` also expects an epoch | stricter. It fails if a save at the purge's own snapshot holds the purge up |
| `test_union_find…` seeks its page file only among the cluster's processes | as strict, by a third reader (a model), who judged this row and those below by reading. It must still find the file, with the same checks. That none is left is still checked among all processes |
| the two tests of a missed purge share their start | stricter: no step went, the node must name the load that it waits for, and so must the purge |
| `scripted_broker.py` keeps to the sizes that a fetch asks for | as strict: so does Kafka, and the first batch still comes whole |
| `test_load_totals.py`: seven tests became the expected failures file-25 and file-26 | they had expected the wrong sums, [which was a mistake](bugs/file-26-totals-without-a-word.md). They now count the records, where they compared them. The two checks that were right are a test of their own |
| `test_retries.py`: four tests also run on the defaults | stricter. With `shares_stay` every old check holds, and a killed worker must be counted on its own node. Only a worker that has already gone is excused from being killed |
| `test_a_node_that_was_removed_while_it_slept…` has a second job | as strict. The first may now end on the news of its take-over, so either may take the path `jobs.node_removed`, but both must be seen to end |
| `test_slow_links.py` | stricter: the same write, link and 24 s, and nine nodes must now pass |
| the hot list that must be refused has a width of 13,000, not 5,000 | stricter: 5,000 must now be answered, and 16 MiB is no longer an expected failure |
| `test_models.py` passes `missing=` with a `Booster` | the same scores are compared. **The product asks for more**, as [wrong-226](bugs/wrong-226-what-a-model-does-not-show.md) says |
| `checkpoint_test` and `sharing_test` | stricter, as the first table says. Every case of 0.4 is there with its seed, and no bound is wider |

No other line that was removed from a test since 0.4 made it less strict.

## Since release 0.5

A model that had not written these changes read them.

| test | change |
|---|---|
| `test_under_faults.py`, all but the test of cut links | each run keeps its seed, faults and time, and then goes on for up to 240 s until it has the counts that it asserts. The minimums are the same. The checkpoint's path must now have a count above 0, where its name was enough |
| `test_a_burst_of_large_writes_that_are_read_back…[300]` | **the test was wrong.** It is the twin that gives reads 300 s, so as to check memory apart from the open bug hang-10, but it opened the table with the default of 30. Opening now gets 300 s too. **The product is no better.** The case `[30]` is as it was |
| `test_bursts_of_large_writes_wait_for_memory` | its closing scan failed after 30 s at a load of 90, which is hang-10, and was given 300 s. The second reader put 30 back, as it has no twin that keeps the limit. It runs with the other bursts, last |
| `test_ten_thousand_chunks…`, `test_a_result_past_the_nodes_room…` | marked `alone`, with the same limit of 50 ms |
| `test_clients_check_the_name_in_a_certificate`, `test_deployment_by_hand`, `test_a_node_starts_from_the_packaged_config_file`, `test_the_deployment_examples`, `test_machines.py` | only their ports: they come from `free_ports`, which reserves them |
| `test_a_job_that_timed_out_counts_for_its_user` | **the test was wrong.** It took 3 s on the clock for seconds of work, but at a load of 90 the job got 0.15 to 1.1 s. It now runs such jobs until the kernel has counted 2 s for the node's drivers and workers. The 3 s and the 90% stay |
| `test_node_that_gives_up_its_seeds_survives_a_reboot` | waits for the flag on the disk, where it slept for 1 s |
| `test_a_founder_that_is_killed_at_once…` | waits for the node to serve or end, and then has its 4 s to connect. So the start itself may take 60 s |
| `test_segments_that_fail_to_be_read_for_a_while…` | stricter: after its sleep, every node must have saved its manifest |
| the fuzzers in CI | 50,000 inputs each from seed 1, in place of 5 s from a new seed, which gave 10,000 to 45,000. RapidCheck has seed 1. `./dev fuzz` draws new seeds for both |

A second reader (a model), who wrote none of the following changes, judged them by reading.

| test | verdict |
|---|---|
| `test_load_headers.py`, `test_load_totals.py`, `test_round_trips.py` and one test of `test_load.py` name or confirm the header | the same records are compared. **The product asks for more:** ordinary files that 0.5 loaded with `--line-column` alone now need `--header-line`. A load that is asked is run again, so these tests do not count how many are asked |
| `test_partitions.py`: `"12"` became `"012"`, and `7.0` became `7.5` | **the product asks for more:** the old columns, postal codes and whole floats that pandas wrote, now need `types=`. The test of casts checks that advice |
| the six expected failures of file-26 | **now a limit, with no fix.** Their successor expects the totals as records, which an earlier row of this page called a mistake. It is strict about that |
| tests of repeated keys, and `test_the_loading_examples` | a refusal replaces a note, or they pass `--repeats last`. The large load moved to `test_repeated_keys.py` |
| `test_stream_doubts.py`, `test_streams.py`: six tests give their topic an id or compaction | **the product stops in more cases**, and new cases expect those stops. What must go on still must, with that set-up |
| `test_maintenance_limits.py` expects a node to be left behind, not replaced | as strict: it also needs the trim to pass the node |
| `test_a_machine_that_was_once_the_whole_log…` founds without seeds | fair: with seeds, a lone machine now takes no write, which a new test checks. It has two more cases |
| `plan_test`: the budget of commands has gone | so has the budget. A node's bound on copies is checked in its place |
| `test_returning.py`: five refusals became answers | stricter. The refusal for lost entries has a new example. `re.compile` left the list of what cannot come back: run in its old form, it is no longer refused |
| `test_overlapping_views_that_pickling_makes_are_sent` | stricter. Its old form was run, and passes too |
| wrong-705's two expected failures expect refusals, not answers | the wrong answers have ended, but those jobs get no answer |
| second tables' records are compared as dicts | as strict. Their type changed |
| `test_a_unit_that_would_expire_every_record…` has an old time for 0 | fair: 0 has cases of its own |
| the simulator has more kinds of fault | every seed's run changed, and the older faults are drawn a little less often. No bound is wider |

A second reader (a model) ran two changes to [the measure of stalls](bugs/test-7-a-stall-that-was-the-kernel-s.md#memory-that-the-host-had-taken-back) on a small program, beside the older measure.

| change | verdict |
|---|---|
| large copies count for at most 4 ns a byte | as strict on a healthy machine: a copy of 200 MiB into fresh memory counted for all of its 179 ms |
| a long turn's page faults were priced too | **looser, and since removed.** Each MiB of fresh memory hid 20 ms of system calls: 100 ms of them with 4 MiB counted as 25, and 200 ms with 10 MiB as 42. Work outside the kernel counted in full |

A second reader (a model), who wrote none of them, read the other changes to existing tests from `eab742bf` to `75c69faa`, and ran none. No fault test's limit or seed was edited.

| test | verdict |
|---|---|
| `lost_range_test.cpp`, with loss-307's tests | as strict: only its helpers moved, to `lossy_cluster.h`. **The promise changed:** a wide put or delete may be acknowledged after a loss, and is then kept, which `kept_writes_test.cpp` checks |
| the simulator's giving up of a range | **looser.** The model expected an empty range. It now takes the kept records from the product's own chunks, so it cannot see one that is missing from them or wrongly there. Only `kept_writes_test.cpp` can, on four seeds |
| half of the simulator's scenarios ask no holder for a put | the draw comes last, so the older draws stay. Those seeds' runs changed, and no longer have puts vouched for. No bound is wider |
| `simulate_scale` has `--batch-records`, and scales a setting by `--slowness` | as strict: the defaults are as they were, and no test passes `--slowness` |
| `ALookUpIsCompiledInAHurryUntilItTakesLong` became `HurriedCodeIsReplacedOnceThatPays` | **narrower.** The policy changed, and the swap is checked more closely. But the old test also showed which rounds are not hurried. Its successor's table is small, so it reaches neither the limit of 12 million records nor the rule for look-ups. Both only cost time |
| `test_unsorted.py` reads its notes without pilots | the answers are checked as before. **The plans are no longer checked on the defaults**, under which a pilot may leave `counts` unheld |
| `test_a_pass_gets_only_the_entries_that_it_looks_up` returns a `Counter`, not a list | the same ways are required, **of another job.** It changed along with pilots, and no reason was recorded. This test no longer shows the list's plan |
| `test_demands.py` | stricter: one more probe counts as waste |
| `test_sieves.py` became `test_passes_in_a_loop.py` | fair: sieves were deleted, and their probes with them. All 14 answers are still compared |
| `test_in_order.py`: `Tally` has a `copy` | fair: it keeps the job on the path under test, which a plainer subclass no longer takes. The checks are the same |
| `test_users_and_the_record_survive_a_restart` leaves out events with `requests` | as strict for the two older events. Reads are new on the record, and `test_audited_reads.py` checks them, though this test does not follow them through its restart |
| the sanitized differential tests in CI (`CHUNKWISE_ONE_CUT_EACH`) | **looser, to save time.** Every case runs on both engines, held and not, but each of those with one size of piece, usually of three. A memory error that needs another size shows only in `./dev sanitize`. The ordinary build compares all answers |
| `random_link.cpp` also hurries the code if the size of a piece is a multiple of 3 | those runs test hurried code in place of optimised code. The other sizes from 4 up still test that |
| the expected failures hole-1024, hang-1037, promise-1041 and loss-1141 | fixed, with stricter successors in `test_audited_reads.py`, `test_modules.py`, `test_certificates.py` and `test_stream_doubts.py` |
| `test_stored.py`, `test_protocol_version.py`, `UNSPLIT` in `conftest.py` | stricter: more is refused, more fields are watched, and one more case must split |
| `stored_log.inc`, renamed probes, `choice_test.cpp`, a message in `executor_test.cpp` | as strict. Only bytes of the unreleased state 5 were replaced |
| `ANodeThatFallsBehindGivesItsSharesBackUnstarted` | unchanged, but **it passes by the draw.** Its seed failed, and the variant that was kept [misses the limit as often](two-timed-tests.md#a-node-at-a-third-of-its-speed) on other seeds |

These have had no second reader.

| test | change |
|---|---|
| `test_rules_of_rules[17]` | was skipped under the sanitizers until the fix of [hang-1461](bugs/hang-1461-a-deep-tree-of-rules-plans-slowly.md) |
| `looks.text` | it already ignored a comprehension's name in a function's. It now ignores the dot after it too, as Python 3.12 has neither |
| one case of `test_heavy_hitters.py` | eight seeds in place of one, of which one must reach the mechanism |

## Left open

- **`test_a_later_purge_does_not_hide…`** failed in one of two runs of all cluster tests on a busy machine: the node answered a count while its disk was stuck. The cause is not known, nor whether it still had the record.
- **A stall of 52 ms**, against 50, failed `test_ten_thousand_chunks…` in the other run. It was not traced.
- **Two more failures with six tests at a time on four cores**, each once. `test_a_result_past_the_nodes_room_makes_way_for_jobs` stalled for 68 ms, and for 5 to 13 ms in seven reruns. A profile of one of those shows the kernel freeing pages, in `recvmsg` and in the allocator's `madvise`, as in hang-10.
  The other, `test_a_job_that_timed_out_counts_for_its_user`, is explained above.
- **A late split.** With three of them and 50 busy processes on four cores, `test_ten_thousand_chunks…` missed its 120 s in two runs of three. Merges and moves went on, at three moves a second, and only the split was missing.
  Either the starved writer had not filled the range, or the range waited behind the drain, during which it may not split. The second is now fixed, as hang-744. The test is unchanged, and three more runs under a yet heavier load were cut off after 400 s, with no result.
- **`test_union_find_of_five_times_the_limit_gets_a_page_file`** failed once on a very busy machine, and passed three runs beside 40 busy processes. Its page file lasts under 6 s, and it looked for it among the mappings of every process on the machine.
  Under load one such look took 4.5 to 11 s, so it now looks only at the cluster's processes. The failure itself was not repeated.
- **Rounds of 33 s under cuts** pass their bound of 2 on the test's seed. Two of 16 runs over eight seeds took 2.9 and 3.9 times their usual time, and three were over the bound before hang-520 was fixed.
  Moving an unrelated timer gave 3.5 on the test's own seed, with restarts: that job lost its state before its first checkpoint.
- **`test_a_slow_cell_does_not_swamp_itself`** failed on the day that it was written, and is now an expected failure of hang-1620: see [slow cells](slow-cells.md#one-seed-misled).
  A second reader (a model) has since run it: seeds 1 to 7 give the recorded figures, and 8 to 10 give 5.2, 4.0 and 5.4 s. The change is weaker, and says so. But the median let two seeds of five go back to the 12 s of before unseen, so each must now stay below that.
  Whether a merge made the test's own seed worse is still not known.
  After the fixes of 0.7, which did not aim at it, that seed passed by its draw, with 3.0 s. Seeds 2 to 5 gave 4.0, 6.5, 6.1 and 4.4. So the test now asks the same limit of all five, which is stricter, and it is still an expected failure.
- **`test_jobs_that_fit_only_one_at_a_time_all_finish[hoards_in_the_driver]`** failed in two of three runs of all cluster tests: the node and its processes reached 527 and 519 MiB of 512. The test is unchanged.
  That was [hang-1720](bugs/hang-1720-a-late-look-let-jobs-pass-the-budget.md), which is fixed in the product.
