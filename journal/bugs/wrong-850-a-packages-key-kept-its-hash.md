# wrong-850: A package's object that keeps its hash was not found as a key

**Found by** an independent tester (a model).

**How it showed.** With `wanted={Tag("py3", "none", "any")}` of `packaging`, a job counted 0 matches, and CPython 1. The client's hash seed must differ from the cluster's, as it does in plain use.

**Cause.** Only the analyst's own classes were asked whether they keep a hash. A package's object was pickled with the client's number.

**Fix.** If a package's object would pickle the number that its `__hash__` gives, it takes the way of the analyst's objects: the cluster works the hash out again, or the job is refused. Results have no such objects, as only listed kinds come back.
To send every package's object with a `__hash__` that way was rejected: many leave their hash out of their pickles, and would have been refused for nothing.

**Test.** `test_a_packages_key_that_keeps_its_hash_is_found`.

**Cost.** That refusal, and one look at the attributes of each sent object whose `__hash__` is in Python. Not timed.
