# Spans in nanoseconds, and members that only NumPy has

**Found by** an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| `(t.ts - start) / timedelta(days=1)` differed in its last digit for long spans | pandas divides two floats of the span's unit, and nanoseconds pass 2**53 after 104 days | the check notices it, and the stand-in divides as pandas does |
| `Timedelta(days=1) * t.usd` was a microsecond off | pandas cuts the float product down, in its unit | it is checked in each unit that the job may have, and refused if it differs |
| `rates[k].round(2)` and `m.quarter` raised `AttributeError`, which a job could catch | only a bare name or arithmetic was known to be NumPy's | such an attribute's owner is checked as the job runs, and the job is refused if it is a number or a time |
| `round(number=x, ndigits=2)` rounded as Python does | the check took a positional argument | it gets stand-ins |

**Still open.** `(t.usd > q) * t.flag` is a NumPy bool, to which another bool adds nothing. Taking every such product for a bool would make `round((t.usd > q) * t.usd, 2)` sequential.
`Counter.update` with a dict of NumPy bools, a tuple `in` an array, and the name of a Timestamp's fixed zone were not tried. Each has an expected failure.

**Tests.** Cases of `test_a_value_is_followed_to_where_it_differs` and `test_uses_that_could_tell_are_refused` in `tests/client/test_foreign_values.py`.

**Cost.** On 300,000 records, old and new in turn, a sum of such quotients took 221 and 371 ms from Debian's Python, and 364 and 451 ms from 3.14. A job whose quotient does differ is sequential.
Reading a column such as `size` from a record that is unpacked beside a NumPy number took 47 and 327 ms, and stays parallel.
