# wrong-705: Guarded functions have other docstrings

**Found by** a developer (a model), in 53 expressions sent from Python 3.13 to a cluster without it. Of the others, 32 were right, and 20 refused. **Still open.**

**How it shows.** `vars.__doc__` is a signature in a job. So is `sum.__doc__` for a newer client.

**Cause.** The cluster puts functions of its own in their places, in many files, and pybind11 writes their docstrings. No fix was tried.

**Test.** `test_a_guarded_function_has_its_docstring` is an expected failure.
