# wrong-705: Guarded functions have other docstrings

**Found by** a developer (a model), in 53 expressions sent from Python 3.13 to a cluster without it.

**How it showed.** `vars.__doc__` was a signature in a job, and `random.seed.__name__` was empty.

**Cause.** The cluster puts functions of its own in their places, and pybind11 wrote their names and docstrings.

**Fix.** `looking_like` makes such a function answer with the real one's name, docstring, signature and text. It gets no library name from that, or a piece could call the real one past its guard.
A copy of the real function with another body was rejected, as CPython would find the two equal.

**The rest.** All callables of the loaded library and of NumPy were compared between a job and its client, on 3.11. About 35 are of another class, and a newer client without its environment gets the docstrings of 3.11.

| option | why not |
|---|---|
| guards written in Python | they add a frame to tracebacks and to the depth of recursion, and a method of a class in C would still differ |
| make `type` answer for the real function | CPython skips the call once a line is hot |
| refuse any use of a guard but a call | `defaultdict(datetime.now)` is an ordinary job |
| check in the client | it would need a list of the guards, and the command line has no client |

So the driver refuses a job that asks for the class of such a guard, or for a docstring of the library across releases. A look at a value that is not named outright counts if the job also passes such a function around,
other than to the library. A computed name counts as every member of its module or class.

That first refused ordinary jobs, as a tester (a model) found: one with `default_factory=datetime.now` and any `type(error)`. So the guards of the clock are now class methods in C, like the real ones.

**Tests.** `test_a_guarded_function_has_its_docstring`, and the four after it.

**Cost.** None for a call.

**A regression.** A guard showed the real function's `__self__` to the lowering too, so a loop that only mentioned `__import__` in an untaken arm no longer split. `test_an_array_takes_only_an_integer_as_an_index` failed. The lowering now reads the guard's own.
