# A newer Python got 3.11's answer

Found in the project's own documents, and shown by an independent tester (a model). From 3.12 on, a difference that was on no list gave 3.11's answer, and a `Source` was not searched.

[The list was turned round](../newer-clients.md), so that a library name is refused unless it has been shown to agree, and [the cluster follows the client](../newer-clients-at-run-time.md) where only the data
brings a difference out. `tests/client/test_agreement.py` and `versions.txt` test that on each version. All 177 jobs of the fixed mix and the wide set are answered from 3.11 and from 3.14.

**A second search.** Of 120 jobs that the developers (models) wrote from the releases' notes, 38 still differed on 3.14. The text of `Optional` and `Union`, and `strptime`'s check of an ISO week, are now matched.
Ten more uses are refused, such as `UserDict.get` with `__missing__`. So is a possessive count on a group, which later patch releases of 3.11 match otherwise too.

**A third search** tried about 170 expressions, from what each accepted module has changed, with thousands of random inputs for the numeric and parsing functions. Four everyday uses differed on 3.14, all from patch releases or small notes:
`textwrap.wrap` of a long word after a full line, the `time` of a UUID of version 6 or 7, an hour after a space in `strptime`, and a `tee` of a `tee`. The client now says whether it has each change, and the cluster follows it.
Only a `tee` that the job calls itself is changed: an earlier attempt also caught our own `pairwise`. Odd fractions in `fromisoformat`, the class of a union and a few more are refused. `ReprEnum` had been refused for no reason, and is accepted.

The cases are in `versions.txt`. Only jobs that name those functions pay: a call of Python for each long word, and a pattern for each time with a fraction.

An independent tester (a model) then found that Python 3.12.15 reads a space before `%I` but not before `%H`, so each is now asked about by itself, and that it has `%Od` and its kin.
It also found three needless refusals, which are gone: a UUID whose version is a constant up to 5, `csv` with a quoting that reads no numbers, and the built-in `type` beside `fields`.
`_replace(**changes)` under `except ValueError` stays refused from 3.13, where its error is a `TypeError`.

**Still open.** An accepted name can still be used in a way that differs. The search left `hypot` of numbers under 1e-308, a few letters in `idna` and in patterns that ignore case, and catching the error of a misuse. No list can be shown to be whole.
Only running the client's own Python in the cluster would close this, and [that was tried](../rebuild-and-compare.md#a-cluster-on-a-newer-python).
