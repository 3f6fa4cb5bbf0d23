# Six wrong answers with packages

**How they were found.** Everyday jobs were [all right](../packages-at-first-sight.md). These came from reading each rewrite for what it takes for granted, and aiming about 100 jobs at that. None was released.

| job | what was taken for granted | now |
|---|---|---|
| `predict_proba` of a forest with several outputs, on a long array | that scores are one array. They are a list, and parts of one length were stacked; parts of two lengths raised, which hid it | the parts are joined output by output |
| `x = np.asarray(usual if ... else [...]); x[0] += 1` | that only an operand that is always an array can share memory with the result | every operand that may be one is compared |
| `model.fit(rows); rows += 5` | that only Python's containers keep an array. A neighbours model does too | fitting, and setting an attribute, count as keeping |
| `labels = model.fit_predict(...); labels[0] = 9` | that a model's results are its caller's alone | they are compared with the model's own arrays |
| `cells[0] = row; row += 1`, in an array of objects | that setting an item copies | the record is left to the driver |
| a total of huge plain ints and one `int64` | that only NumPy's addends can make it overflow. It did so midway and came back | in such a sum, a plain int above 2^32 leaves its record to the driver |

Making every change to an array sequential would have been simpler, but would lose the frames that groups change. Each check costs a comparison or two for a change, which already copies its array; that was not timed.
A sum of many ints above 2^32 that may also be NumPy's now runs in the driver. So does a turn that fits a model to an array, or makes it a frame's index, and may change it afterwards.

`tests/client/package_jobs.txt` and `test_package_batches.py` have a case for each, and all six failed before.
The first fix passed over tuples, as NumPy copies their items. But a function's own tuple may hold the very array that it was given. A second run of those jobs showed that, and it has a case too.

NumPy also renames a few private error classes, so `type(error).__name__` was `_UFuncNoLoopError` in the client and `UFuncTypeError` in a plain run. The client now takes the class's own name.
