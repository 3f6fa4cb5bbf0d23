# Plain values only for a list of checked operations

**The problem.** Three fixes ([one](wrong-13-the-job-gets-other-values.md), [two](wrong-13-operands-that-do-not-fit.md), [three](wrong-13-spans-and-members.md)) had each left wrong answers, and seven tests were expected to fail.
The routes of a value were on a list, and the stand-ins refuse what they do not know. But an operation on a plain value was taken as right unless someone had found that it differs. Every listed wrong answer but the zone's name came from there.

**The fix.** `foreign_list.py` has each operator with the condition under which the plain result is NumPy's, whichever operand is NumPy's. Every operation on what may be such a value calls its check, comparisons, sorts and running totals too.
What is not listed, or fails its condition, gets stand-ins. The functions of `math`, the methods and the members are now named, where they were all of `dir`. The stand-ins refuse more: a power of a float and a NumPy integer, a time outside 64 bits of nanoseconds, and `dst`.

**The test.** `tests/client/test_foreign_list.py` makes jobs from the lists, has the real analysis edit them, and runs them on edge values beside NumPy 1.24 with pandas 1.5, and NumPy 2.5 with pandas 3.0. Its first run failed in 12 of 12 tests with the former, and 11 with the latter. Nobody had reported these:

| job | plain values | the library |
|---|---|---|
| `Timedelta("7D")` + a plain datetime in New York | 02:30 | 03:30, after the change to summer time |
| `uint64(2**53 + 1) == 2**53`, NumPy 1 | False | True |
| `harmonic_mean` with a zero | `0` | `0.0` |
| `deque(xs, int64(2))`, `permutations(xs, int8(3))`, `round(Decimal(1), int64(2))` | an answer | `TypeError` |
| an `int64` sought among Decimal keys | found | `TypeError` |

## Options

| option | outcome |
|---|---|
| delete the stand-ins, and refuse whatever fails a check | not built. From Python 3.12 it would refuse `sum(t.x * rates.get(t.name, 1.0) ...)`, which is answered rightly, and the stand-ins are not where the wrong answers were |
| bound each addend of a running total by 2**31 | not sound past 2**32 additions. 5 to 6 ms on 400,000 records |
| add up the addends' sizes in one global | sound only for totals that start small. 5 to 7 ms |
| check the total itself at each addition | chosen. 6 ms for one total and 19 ms for a Counter of integers, against 5 unchecked. Totals of floats cost nothing |

The first fix said that a check on each addition keeps a loop from splitting. That was a wrong guess, or is no longer so: all stayed parallel and native. So the analysis that told running totals from other sums is deleted, with the separate checks for short integers,
for bools and for scaled spans. A running total of `int32`s is now parallel.

**What failed.** One check that looped over a tuple's items made `heappushpop` of `(t.x * rate, t.id)` take 3,100 ms in place of 70, as the best-of rewrite no longer applied. A tuple that is written out now has a check on each item.
`x.tzinfo is y.tzinfo` in a check made its loop sequential.

The wide set's 246 jobs were then run with their numbers and times made NumPy's and pandas'. That found a job's own method `union` being handed a `map`, and a dozen jobs that had become sequential.
A loop over groups cannot leave a call of `sys.audit` to the driver, but it can leave a `raise`, so a failed check now raises. `isinstance` and `type` of a time called CPython for each record, which took a Timestamp bound to 1,900 ns a record.
Native code now has `isinstance` for times, and that bound takes 1 ns.

## Cost

On 400,000 records and four cores of a busy machine, the release and the fix took turns three times. Each figure is the best of three runs, in ms, packing included.

| job | release | fix |
|---|---|---|
| compare with a float | 64, 82, 85 | 84, 69, 86 |
| total of products with a float | 56, 92, 65 | 72, 79, 71 |
| total of products with an integer | 69, 78, 60 | 72, 84, 92 |
| `in` a set of ids | 75, 84, 73 | 71, 93, 72 |
| a dict of means | 55, 64, 82 | 70, 95, 78 |
| a Timestamp bound | 58, 65, 67 | 77, 95, 78 |
| count comparisons in a Counter | 67, 79, 80 | 96, 104, 91 |
| `most_common` of 100,000 such totals | 119, 105, 119 | 241, 281, 244 |
| `max` of their values, and by `key=c.get` | 110, 128, 107 | 273, 261, 306 |

Of the 246 jobs, 200 are parallel, against 205. Five became sequential and one parallel, with the same answers. One now raises the `TypeError` of a Decimal that is compared with an `int64`.
The five compare a Decimal product of a NumPy integer, pass a generator to `Counter.update`, or have a check in a loop that carries a set or a balance from record to record.

**Given up.** Short integers of two widths in one job are all held to the narrower, since the wider was not sound. The code did not shrink: the conditions and the checks of sorts and keys are longer than what they replace.

**Not covered by the generated test.** Whether a value is followed through names and containers; `test_foreign_values.py` has cases for that. An error is compared by its class, not by its text. Sorting a NumPy number with a tuple raised `TypeError` where NumPy raises `ValueError`. Such a job now starts again with stand-ins, which refuse it, and one that names `TypeError` and sorts has them from the start.
