# wrong-885: An object from outside the lowered loop was hashed twice

Found by reading the code, for [hang-863](hang-863-a-harmless-len-stops-all-splitting.md). It is a rest of [wrong-209](wrong-209-special-method-with-an-unlisted-effect.md).

**How it showed.** A `__hash__` advanced an iterator, or filled a `defaultdict`, by reading it. `Counter(made(txns))` called it 400 times for CPython's 200 if the generator `made` yielded its objects after its loop over the table.
`frozenset` did likewise, and `dict` left out a call of a pair's `__len__`.

**Cause.** Only nests that read the table were reviewed. A model's loop also gets items that no such nest makes.

**Fix.** The loops of the models that ask otherwise than the library now look at each item that CPython gives them (`frontend/hooks/questions.cpp`). If it holds an object of the job's, and the job has a special method that may change something by reading, the job runs as plain Python.

**What failed.** Looking at every item made jobs plain whose `__hash__` the inference had shown harmless, which two older tests caught. A loop is now excused if its generators yield nothing outside the lowered loops, and the inference has followed those.

**Test.** `test_a_question_that_reads_is_asked_as_often_wherever_its_object_was_made` in `tests/differential/test_facts.py`.

**Cost.** Such a job runs as plain Python even if its method is harmless. It was not timed.
