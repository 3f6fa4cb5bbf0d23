# wrong-1810: Some calls with wrong arguments raise another message

**Found by** an independent tester (a model), who changed the written cases at random.

**How it showed.** The `TypeError` is raised, but its text is not CPython's.

| call | the job says | CPython says |
|---|---|---|
| `d.items(None)` on a held `defaultdict` | `defaultdict.items() takes no arguments` | `dict.items() takes no arguments` |
| `set.difference_update` with a keyword, on a held set | `difference_update() takes no keyword arguments` | the same after `set.` |
| `reduce(items, f)` over the table | `'builtin_function_or_method' object is not iterable` | `reduce() arg 2 must support iteration` |
| `enumerate(1, txns)` | `'tuple' object cannot be interpreted as an integer` | the same of the second argument's own type |
| `ABCMeta.register` or `__import__` with wrong arguments | a list of the signatures that the guard takes | the function's own complaint |

**Cause.** In each, a stand-in, a loop model or a guard takes the arguments before the real function does, as in [wrong-1750](wrong-1750-calls-with-bad-arguments.md).

**Fix.** Open. It was found in the release's last hour, and each of these jobs fails in CPython too. One was built for the first, third and fourth rows: call a built-in method through its class's descriptor,
use no model of `reduce` if its second argument is not iterable, and check a lazy model's arguments with the generator itself or an empty list in place of a tuple. It passed the written cases and the recorded plans, and left the other two rows as they are.

The guards of the last row now take any arguments, and let the real function complain. Only the second row is still open: a stand-in gives out the filled set's bound method, and no hook sees a call that has only keywords.

**Test.** `test_message_of_a_call_with_wrong_arguments` has every row, and the second as an expected failure.
