# wrong-1752: A call with arguments that the built-in does not take gave an answer

**Found by** an independent tester (a model).

**How it showed.** `groups.setdefault(k, []).append(t.x, t.seq)`, with a tuple's brackets forgotten, gave medians and no `TypeError`. Keywords were taken for positional arguments in `append(x=v)`, `isinstance(x, key=int)`, `getattr(t, name=f)`
and `len(obj=xs)`, and `append()` once crashed the runner. A sweep of 41 methods and 50 functions, with every shape of arguments, found one more: `d.get([k])` did not raise if its result was ignored and the loop also changed `d`.

**Cause.** Some thirty rewrites know a call by its name alone. And the prover took a lookup to be unable to raise unless its container might be None.

**Fix.** The lowering checks the shape once, for all later stages (`lower/call_shapes.h`). A function's call becomes a stop. A method's makes the loop sequential, and only if the inference finds a container as its receiver:
I first refused by the name alone, but `window.add(ts, x)` is lowered in the same way until its class is known, and packages have such methods too. A lookup whose key may hold a list, set or dict now counts as one that may raise.

My first version also counted the arguments of `math`'s functions, and I had run only the differential tests. The native engine's own tests write a sink's call as `math.ulp(key, value)`, so nine shards failed, one by picking among no sinks.
Those functions were right already, which a test now shows, so they are left out.

**Test.** `test_more_or_other_arguments_than_a_built_in_takes` and the one after it, in `tests/differential/test_bad_arguments.py`.

**Cost.** A loop that gives `OrderedDict`'s `pop` or `setdefault` keywords no longer splits, nor does one with a wrong call that no record reaches. An ignored lookup of the job's own unhashable object was not tried.
