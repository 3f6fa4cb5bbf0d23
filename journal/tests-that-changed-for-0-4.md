# Were tests weakened for release 0.4?

A model that had written none of these changes read each against release 0.3 or the commit before it, and ran the older form where the product might still pass it.

| test | what had changed | verdict |
|---|---|---|
| `test_models.py` | tests of guessing a model's form are gone | the guess is gone. Scores keep their tolerance, and any refusal that was swallowed now needs its words |
| `test_frames.py` | tests of trusting a `RangeIndex` are gone | all such tables are refused now, which the new test checks |
| `test_second_records.py`, `test_tables_compared.py` | tests of named tuples are gone | so are the named tuples. More uses are compared with `scan` than before |
| `test_load_columns.py` | some inputs changed | the old forms now stop the load, and have tests of that |
| `test_load_totals.py`, `test_load_headers.py` | inputs were edited until they loaded unasked | with cause, but six old ones had lost their test. They are back, and must stop the load and then load as told |
| `test_load_totals.py`, `test_founding.py` | expected failures became tests of what happens | **not fixed**: some totals load as records, and a whole machine that goes back to being alone serves. Both are documented limits |
| `test_long_reads.py` | a kill in place of a stop | a stop now keeps the result, which `test_long_jobs.py` checks |
| `exchange_scale_test` | four bounds were loosened when an owner's share was halved | further than needed. At 200 and 1,000 nodes a small shuffle takes 0.99 and 1.03 deliveries a writer, so 1.25 is back. A large one takes 5.5 and 6.7, of 114 and 104 kB, so 10 and 64 KiB became 7 and 96. It takes 14.04 bytes a row at 1,000, so 15 stays |
| `AreFoldedOnlyIfManyGo` | an exact count became a range | folding is now tried on a hand now and then. The range still fails if all hands fold |
| backup tests with `--through-client` | they left the default path | two test the command's own link, which the default does not use for records. The third traces only the command, and another traces the nodes on the default path |
| `test_the_best_few_groups_are_chosen_in_the_pieces` | it looks at the last pass, not the first | the plan has a second pass since shortlists went. It now bounds the passes and needs them parallel |
| `test_positions.py` | it lost its bound on rounds | it has one again |
| `test_growing_keys.py` | "no hot key was split" became "no scratch table" | such keys are now split for their folds. The list is still shown not to be made |
| `test_heavy_hitters.py` | the sum of negative zeros was replaced | it no longer takes that path. It is back, for its answer |
