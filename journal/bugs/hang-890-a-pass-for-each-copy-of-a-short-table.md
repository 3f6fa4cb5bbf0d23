# hang-890: Each loop over a new copy of a short table took a pass

Found by an independent tester (a model). It is a rest of [hang-861](hang-861-a-pass-for-each-inner-loop.md), and release 0.4 has it too.

**How it showed.** A helper with `for r in list(rates)`, called for each of 300,000 records, timed out.

**Cause.** Each copy was a new view, whose count of loops began at 0.

**Fix.** Copying a second table counts as looping over it.

**Test.** The case `inner_copy` in `tests/system/test_repeated_reads.py`.

**Cost.** That of hang-861. It was not timed.
