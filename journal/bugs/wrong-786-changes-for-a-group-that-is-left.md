# wrong-786: A loop that left groupby kept changes for the rest of the group

Found while fixing wrong-785. Release 0.4 has it too.

**How it showed.** A generator or a key under `groupby` appended to a list, and the body left the loop. The list had entries for the whole group, where CPython has read only its first item.

**Cause.** The model reads a group ahead. An object that only the inner loops change was taken to be theirs alone, though code after the loop could reach it.

**Fix.** The lowering notes such a change (`LiveLoop::must_finish`). If the loop is then left in any way, the job starts again with the real `groupby`.

**Test.** `test_nothing_is_changed_for_the_rest_of_a_group_that_is_left` in `tests/differential/test_generator_endings.py`.

**Cost.** Such a job runs again, with that loop sequential. A loop that runs to its end is still split.
