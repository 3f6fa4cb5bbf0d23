# wrong-915: An object that was made after a stop was hashed twice

Found by an independent tester (a model). It is a rest of [wrong-885](wrong-885-an-object-from-outside-the-loop-was-hashed-twice.md), and release 0.4 has it too.

**How it showed.** A subclass of `str` had a `__hash__` that read a `defaultdict`. `Counter(Name(t.shop) for t in txns if t.id % 20 == 0)` called it 10,000 times for CPython's 5,000. So did `frozenset` and `Counter.update`.

**Cause.** The lowered loop stops at `Name(...)`, so the inference saw neither the object nor its hash. It reported no change and no unknown step, which was taken for proof that the questions are harmless.

**Fix.** A loop that stops for code which was not lowered gives no such proof (`may_change_by_asking` in `frontend/hooks/questions.cpp`).

**Test.** `test_a_question_that_reads_is_asked_as_often_behind_a_statement_that_is_not_lowered` in `tests/differential/test_facts.py`.

**Cost.** [hang-863](hang-863-a-harmless-len-stops-all-splitting.md) now also takes in loops with such a stop, even if no record reaches it. It was not timed.
