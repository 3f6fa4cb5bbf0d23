# Iterators in a loop's body started late, and methods were looked up late

**Found by** an independent tester (a model), reading the code.

| how it showed | cause | fix |
|---|---|---|
| `islice((c for c in None), 0)` raised no `TypeError`; `window.update(x for x in window)` saw the window that the job's own `update` had emptied | an iterator was taken to start at once by its consumer's name | not if the callee is the job's own, if `islice` may take nothing, or if a later argument runs code |
| `window.reset(filter(f, window))` did so under any name, as did a generator whose source's `__iter__` returns one | the job's `__iter__` was called at the first item | it is called when the iterator is made |
| `m.price(m.next_number)` called the function that `price` gave after the argument; so did `m.price(m + 1)` | only a call counted as running the job's code | properties and operators count too |
| a function in an attribute named `update` got a list for a generator; the job's own `pairwise` was taken for the library's | both went by the name | the instances' attributes, and the live callee, are looked at |
| `islice(generator, 1, "x")` raised `TypeError` for `ValueError` | the model compared the text | it leaves the record to the driver |
| `None.append(1 / 0)`, with None a default, raised `ZeroDivisionError` | only registers were tested for the method before the arguments ran | constants and tuples are too |
| `t[[1]]` raised `KeyError` | the name was not hashed | it is |

**Tests.** `near/timing.txt`.

**Cost.** Such a generator makes one more iterator for each record.
