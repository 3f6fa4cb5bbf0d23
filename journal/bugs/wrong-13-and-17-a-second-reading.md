# A second reading of the fixes for NumPy values and second tables

An independent tester (a model) ran 119 jobs with NumPy and pandas values, from Python 3.11.2 and 3.14, and 80 jobs with second tables, held and sent. Each was compared with a local run and with release 0.3.

| job | what happened | now |
|---|---|---|
| `sum(flags, False)` of NumPy's bools | 2, where NumPy has `True` | stand-ins, unless the start is a written number |
| `itertools.count(uint8(200), ...)` | did not wrap: it was taken for a list's `count` | stand-ins, which refuse |
| `rates[t.n > 5]` of an array | an item, where NumPy takes a mask | an array's index is checked as the job runs, and refused unless it is an integer |
| `Timestamp.replace(year=2500)` | an answer, where pandas 1 raises | refused |
| `pow(int64, 2, 5)` | `AttributeError` for `TypeError`: the modulus took the place of a default | `TypeError` |
| `strftime` of a `Timestamp` with a zone, among stand-ins | newly refused, as it calls `timetuple` | answered |
| `json.dumps(record, indent=1)` with a column named `items` | `TypeError`; new for a second table | the encoder gets a dict, as the one in C does |
| `type(a) is type(t)`, `isinstance(a, type(t))` | `False`, where `scan`'s records share a class | refused by the job's words, if it has a second table |

A metaclass that makes the records' classes equal was not built: `is` would still tell them apart in plain Python. The refusal also meets a job with a second table that keeps `type(x)` of something else.
None of the 400 jobs in the first ten wide batches calls `type`.

Comparing the signatures of all agreed names on 3.11.2 and 3.14 found a few new keywords and one method. `packing/changes.py` now refuses catching their errors, even if the job has a variable of that name.

**Left as it is.** `t.x ** int64(n)` was parallel and is refused, on purpose. A column named `items` is the attribute in a job and not in `scan`'s record, as the client's guide says.

**Tests.** `test_foreign_values.py`, `test_second_records.py` and `test_versions.py`. **Cost.** One test of a type for each index of an array, which stays native; not measured.
