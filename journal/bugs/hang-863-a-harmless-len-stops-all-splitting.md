# hang-863: A harmless `__len__` keeps every loop from splitting

Found by an independent tester (a model). It came with the fix of wrong-209, and 0.4 splits the job.

**How it showed.** A job had a `__len__` that sums over a dict's values, and an unrelated comprehension that draws from a seeded generator. All its loops were sequential.

**Cause.** Once some turn of a model's loop is to run in the driver, `review_questions` in `frontend/hooks/questions.cpp` takes any loop, `in` or call with an argument in a special method for an effect.

**Fix.** Narrowed, and still open. Most models ask objects just what the library does, so a nest of only those is like a loop that the job wrote out, and needs no review. That covers comprehensions, `enumerate`, `map`, `filter`, `sum`, `max`, `Counter` of plain values and more.
`groupby`, `islice`, the models that keep the best few, and those of large collections are not on the list. For them it takes a proof that the loop cannot reach such an object, even through steps that the inference has not followed. Less would bring wrong-209 back.

**Not taken.** Telling by the method's name fails, as a `__hash__` may call `len`. Having the method itself notice a model as its caller misses a model that asks less often.

**Tests.** `tests/system/test_harmless_special_methods.py`, whose second case is an expected failure, and `test_a_question_that_reads_leaves_its_passes_to_a_job_whose_models_ask_alike` in `tests/differential/test_facts.py`.

**Cost.** It was not timed.
