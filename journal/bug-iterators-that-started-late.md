# Iterators in a loop's body started late, and methods were looked up late

**Found by** an independent tester (a model), reading the code.

| how it showed | cause | fix |
|---|---|---|
| `islice((c for c in None), 0)` raised no `TypeError`; `window.update(x for x in window)` saw the window that the job's own `update` had emptied | an iterator was taken to start at once by its consumer's name | not if the job defines that name, if `islice` may take nothing, or if a later argument may fail under a `try` |
| `islice(generator, 1, "x")` raised `TypeError` for `ValueError` | the model compared the text | it leaves the record to the driver |
| `None.append(1 / 0)`, with None a default, raised `ZeroDivisionError` | only registers were tested for the method before the arguments ran | constants and tuples are too |
| `t[[1]]` raised `KeyError` | the name was not hashed | it is |

**Tests.** `near/timing.txt`.

**Cost.** Such a generator makes one more iterator for each record.
