# wrong-1753: A message about a method's arguments names another class

Found by an independent tester (a model), and by the sweep for [wrong-1752](wrong-1752-arguments-that-a-built-in-does-not-take.md).

**How it shows.** `s.union(xs, key=abs)` raises `union() takes no keyword arguments`, where CPython says `set.union()`. A held `defaultdict`'s `items(None)` says `defaultdict.items()` for `dict.items()`. The type of the error and its place are right.

**Cause.** A hook or a stand-in calls the bound method, where CPython calls the class's descriptor, and the two word this error differently.

**Fix.** Calling the descriptor mends it; see [wrong-1810](wrong-1810-messages-of-calls-with-wrong-arguments.md), which has the same cause among others.

**Test.** `test_the_class_in_a_message_about_a_methods_keywords` in `tests/differential/test_bad_arguments.py`.
