# Models lost what a generator returned, and called a subclass's methods

**Found by** a developer (a model), who compared about 100 model-written uses of the models with CPython, in the driver and in a loop's body.

**How it showed.** After `next(generator)` over the table, `StopIteration.value` was None in place of what the generator returned. `dict.update(subclass, pairs)` ran the subclass's
`__setitem__`, and `Counter.update({}, items)` raised `KeyError`. `starmap` over numbers had another message, and `islice(items, 2**63)` in a body did not raise.

**Cause.** A model is a `for` loop, which swallows `StopIteration`. A method that is called on its class has the name of the bound one, whose model takes the receiver for exactly that class.

**Fix.** `next` without a default has no model for a generator that returns a value, or for a lazy model that reads one. No unbound method has one. An iterator that is only a model's
default keeps its own class.

**What failed.** The first fix dropped the lazy models in any job that names `StopIteration`. That cost needless passes, and missed an end that nothing catches.

**Tests.** `near/models.txt`.

**Cost.** Such calls, and `set.update(members, generator)` or `str.join(",", generator)` on a table, take their records in the driver. Written as `members.update(generator)`, they split.

A second tester found that `return None` counted as a value, which made `next` on such a generator sequential. It no longer does.
