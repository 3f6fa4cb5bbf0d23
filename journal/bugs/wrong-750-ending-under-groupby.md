# wrong-750: Under groupby, a generator's ending ran out of turn

Found by an independent tester (a model). Release 0.4 has it too.

**How it showed.** A generator that stored a count or printed after its loop did so before the last group's body, and even if that body left the loop. Its `finally` counted a group too many.
Two more forms came up in the fixing: `chain` started its next source early, and a generator that was taken up again after a `break` had lost the rest of the group, if it could answer without asking the table.

**Cause.** The model reads a group ahead. Only the bodies of the loops under it were checked against the job's body, not the code after or around them.

**Fix.** `may_end_early` (`frontend/hooks/endings.cpp`) checks that code. It may change no object, and read only what the loop reads or what nothing can change. `chain` may go on only to tables and fixed values.
Otherwise the job starts again with the real `groupby`, as it does if it leaves the loop over an iterator that has ended, or that may yield again or end without asking for a record.
A first try looked only for the table's end, and missed `islice` and generators with two loops.
The test that early sort keys use, that the loop is all of the generator, was not taken: it would make every generator sequential that yields its last session after its loop.

**Test.** `test_an_ending_runs_in_its_turn` and `test_groupby_takes_nothing_early_from_what_follows` in `tests/differential/test_generator_endings.py`.

**Cost.** Such a loop is sequential, also where the body never looks at what the ending stores. On a million records 0.03 s became 0.26 s (one run each), and on a second table 1.5 s (two runs each).
