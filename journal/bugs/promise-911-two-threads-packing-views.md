# promise-911: Two threads that sent overlapping views could get a `RuntimeError`

**Found by** an independent tester (a model), by reading. It did not show in 1,467 submissions from threads.

**Cause.** A packing looped over two dicts that all threads add to.

**Fix.** It looks its own keys up in them.

**Test.** `test_a_packing_is_not_disturbed_by_another_thread_s` adds an entry in the midst of the loop, as another thread would.

**Cost.** Not timed.
