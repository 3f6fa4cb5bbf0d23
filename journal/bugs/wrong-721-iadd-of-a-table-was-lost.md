# wrong-721: `operator.iadd` of a list and a table left the list unchanged

**Found by** an independent tester (a model).

**How it showed.** If the function came as a parameter, as `__iadd__` or from `getattr`, a job counted 0 records for 600. Release 0.4 is right.

**Cause.** So that `[] + table` works, a table has a number method for `+`. Python calls that for `+=` too, before the list's own. The method guessed which was meant from the running instruction, and from whether the source had the word `iadd`.

**Fix.** The guess is gone. Lists get a number method for `+=`, which Python asks first, and which takes only tables.

**Test.** Four more cases of `test_a_table_is_added_repeated_and_copied`. That of a subclass passed before too.

**Cost.** Each `+=` on a list compares one more pointer. That was not timed.
