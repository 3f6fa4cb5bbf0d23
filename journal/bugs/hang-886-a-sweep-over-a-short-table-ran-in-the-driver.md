# hang-886: A sweep over a short second table ran in the driver

Found by an independent tester (a model). It came with the fix of [hang-861](hang-861-a-pass-for-each-inner-loop.md).

**How it showed.** 100 loops with a long body, over a second table of 20,000 records, timed out at 30 s. Release 0.4 took 2.9 s. 35 loops over 15,000 records of 20 KB got `LimitExceeded`.

**Cause.** The table was built at its 32nd loop, however few loops were to come, and later ones ran in CPython.

**Fix.** It is built only once it has had a loop for each of its records, and at least 1,000 unless a loop over another source is open (`count_loop_over` in `frontend/hooks/positions.cpp`). The first job takes 2.9 s again, in one run.

**Test.** `test_every_loop_of_a_sweep_is_a_pass` in `tests/system/test_repeated_reads.py`.

**Cost.** A true inner loop takes more passes before the table is built: 20,000 turns of a plain loop over 8 rates took 1.7 s for 0.1 s, in one run each.
The length of a loop's body is not looked at, so one with a long body and more runs than those counts still goes to CPython, where 0.4 kept it in passes.
