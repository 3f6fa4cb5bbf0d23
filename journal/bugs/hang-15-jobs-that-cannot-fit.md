# A job that could not fit ended with a bare timeout

Found by an independent tester (a model). A hot key's list or set is one piece, and `extend` and many a `zip` bring a collection to the driver.

Five such jobs were run on three nodes with `job_memory_bytes` at 16 and 48 MiB: a hot list, a hot set, `extend`, `zip` and a huge temporary. Each finished, or ended within 11 s with the line and
the variable or operation. But a job that runs out starts again in slower ways first, and if its timeout came meanwhile, the error only advised a longer one. It now says what had run out
(`Exchange.ATimeoutNamesTheMemoryThatHadRunOut`). The guide no longer lists `extend`, most `update`s and most `zip`s as parallel.

`a.extend(b)` on two variables that are lists is now a pass, as `a.update(b)` is (`lists_that_extend_one_another` in `language/held.txt`). So is a set's `update` with a held list of plain items, and a loop over
`zip` of held lists and ranges, which are uploaded. Any other `zip` reads a list that does not fit the driver in order (`test_held.py`, `tests/system/test_held_collections.py`). On 200,000 records,
`zip` with a range took 0.11 s, where filling took 0.05 s.

Taking the list as an operand, as `|=` takes a set, was tried first. The order then needs the list and two tables in the driver, which is more than filling took.

A hot key's list must still fit one worker, and the error names the variable but not the key. Cutting such a list was not attempted. That is a limit and no open bug: such a job is to end with an error
that names the cause, and does (`test_a_hot_key_s_list_that_fits_no_worker_is_named_unless_it_is_paged`). With a limit of 48 MiB, a hot list, set, dict, `Counter`, heap and list of records each ended so within 3 s, and a string in 12.

That test once failed in CI because its job finished, with a list of 90 MB under a limit of 16 MiB. The first guess, that the job had passed its limit between two samples, was wrong. It finished in 15 of
73 runs, and each time four page files had been made; with a limit of 32 or 48 MiB it finished in all 16. One block of its notes barely fits 16 MiB. If all blocks get through, the hot key's piece is what runs out,
and the job gets its third start, as documented. If one does not, the loop moves to the driver, which runs out and gets none.

So the test was wrong to demand the error. It now accepts the right answer only if page files were made, and demands the error for a list of 450 MB. That the outcome varies is left open as hang-14. Giving page files
to every job whose piece runs out would end that, but a job that merely hoards would then take 16 times its limit before it is told.
