# wrong-1504: An argument runs before a missing `append` is noticed

Found by an independent tester (a model). eab742bf did not have it.

**How it shows.** With `xs = ()`, the statement `xs.append(make(txns))` raises CPython's `AttributeError`, but `make` has run first. CPython looks the method up before it evaluates the argument.
Only a job that makes this mistake can tell, by what `make` prints, raises or changes.

**Cause.** Where the argument may be a large collection, the statement becomes `<append>(xs, ..., make(txns))`, and the hook looks the method up (`stored` in `frontend/source/rewrite.cpp`).

**Fix.** `<appendable>` looks the method up before the argument is evaluated, and lets go of it.

**Test.** `test_a_missing_append_is_noticed_before_its_argument_runs` in `tests/differential/test_shared_code.py`.
