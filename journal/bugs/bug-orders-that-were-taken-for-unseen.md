# A set's order or a heap's layout was dropped, and then seen

**Found by** a developer (a model), reading the code.

**How it showed.** A frozenset among the keys of `+Counter(...)` was gone through in another order after the loop. So was one behind the job's own `__neg__`, `__len__` or
`__bool__`. A heap had another layout as an operand of the job's own operator, and in `heap.sort(reverse=heap[1] > heap[2])`. `d.keys().mapping` gave ranges for a dict's sets.

**Cause.** `sorted(x)`, `x[0]` and a loop over a dict hide an order only if there is no list or set further in. That was asked of the flow of classes alone, which takes
whatever it does not follow for a scalar. The later uses were judged by their syntax: any unary operator, length or test was taken to show nothing.

**Fix.** A variable is flat only if the inference agrees, as for [a receiver's classes](bug-classes-that-the-flow-lost.md). Only `not` hides an order among the unary operators. A length,
a test or a binary operator does not if the job defines the special method that it might call. A view's `mapping` makes the job run as plain Python.

**Tests.** `near/orders.txt`. All 12 cases were wrong before.

**Cost.** One more inference for a loop whose variables are used after it. 120 jobs of `tests/unseen` on 1,500 records took 3.7 and 3.2 ms each before, and 3.7 and 3.4 after, side
by side on a busy machine. None of its 600 jobs, and none of the 177 of the fixed mix and the wide set, changed its modes.
