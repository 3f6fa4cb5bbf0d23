# wrong-1942: Returned functions and classes lost the job's state

**Found by** an independent tester (a model).

**How it showed.** Rules that counted their hits in a closure, an attribute or their class all showed 0. `defaultdict(lambda: len(SEEN))` became a constant, and `defaultdict(lambda: Account())` left two more accounts in a returned list. A returned sampler drew from the client's generator.

**Cause.** A sent definition came back by its name, with no look at its state. A factory was called twice, and two equal values passed for a constant. Only `random` itself counted as a generator.

**Fix.** `support/job_changes.py` marks the job's globals and each definition's own state before the job runs. A returned function is followed through all that it names, and is refused, or left behind if it takes no arguments, at the first thing that has changed or could have unseen. An object is refused for a change to its class. A factory becomes a constant only if its bytecode builds a value from fixed ones, through a list of constructors; it is evaluated after that proof.

| option | why not |
|---|---|
| set the changed attributes on the client's class | the job works on copies, and two jobs would overwrite each other |
| return a subclass with them | `type(x) is Over` fails, dataclasses stop being equal, and methods still read the client's class by name |
| refuse for any change to a class | a counter of ids in `__init__` is common, and its objects are right. So what only a constructor names is passed over |
| refuse every function after a seed | a predictor from a seeded training is right. Only what names a draw, or another package's function, is refused |
| one answer for all the job's globals, as before | a change to any would now refuse each sent function |

**Cost.** A job's globals are described once more as it starts, long lists by `marshal`. A factory of a `Source`'s own class now raises `Refused` at a new key.

**Limits.** A method of a returned object, other than a property, reads the client's globals. A generator that a package uses under a name that is not listed is missed.

**Tests.** `tests/client/test_changed_definitions.py`.
