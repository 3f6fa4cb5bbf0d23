# wrong-751: Models closed a generator at another time

Found by an independent tester (a model). Release 0.4 has it too.

**How it showed.** When the key of `max` raised, the `finally` of the generator under it ran after the job's handler, not before. A spent `takewhile` that the job still held had closed its generator.

**Cause.** Models are Python frames. One that raises stays in the traceback with its arguments, and one that returns drops them. CPython's iterators mostly hold their sources for life.

**Fix.** Only a job with a `yield` inside `try` or `with` can see a closing. In such a job a model that raises is given up, and a lazy model holds its sources as long as the real iterator does.
Generators that are inlined in a loop's body needed nothing, as such a `yield` is never lowered.

**Test.** `test_an_error_closes_a_generator_before_the_handler` and `test_an_iterator_holds_its_source_as_long_as_cpythons` in `tests/differential/test_generator_endings.py`.

**Cost.** None unless a model raises in such a job. That function then runs sequentially: on a million records 0.02 s became 0.22 s (one run each), and on a second table 1.4 s (two runs each).
