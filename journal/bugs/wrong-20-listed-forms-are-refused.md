# The listed differences of newer Pythons are refused

The README listed uses that got the cluster's answer from another Python. Running the analyst's own Python will end the kind, so each is refused by the smallest means, and nothing more is imitated.

| use | refused |
|---|---|
| `hypot` and `dist` with a result under 1e-305 | when the job meets it, from 3.12. Native code already left numbers under 1e-100 to CPython |
| `dir` of an enum's member | when the job calls it, if the client's leaves out the other members |
| an `ip_interface` of an IPv4 address written as IPv6; a scoped address's `reverse_pointer` | when the job meets it, if the client writes such addresses with dots |
| `urljoin` and `urldefrag` | by the job's words, like `urlunsplit`, whose change they share |

**What failed.** Refusing `dir` in any job with an enum refused `functions_that_agree` in `versions.txt`, which lists a plain class. The first question for `dir` asked a `StrEnum`, whose answer never changed.

## What a second reader (a model) closed

Each gave another answer from 3.14 with no error.

| use | refused |
|---|---|
| `parse_qs` of bytes that stand for more than ASCII | when the job meets them |
| a CSV field whose own `__str__` has a line break | as a text field is. The field is made text once, before the writer sees it |
| `idna` of a capital that Unicode 3.2 does not fold, such as U+023A | when the job meets it, if the client has that fix |
| U+019B and U+0264, which gained capitals, under a pattern | when the job meets them |
| catching the error of `array[int]`, `uuid5` of bytes, `field(doc=)`, or an enum called with several values | by the job's words. `packing/catching.py` lists the modules and keywords whose errors may be caught, in place of the rule for `w` |

Checking each caught error's text as the job runs would be more exact. It was not built: it needs a hook in the driver and in both engines, and the texts of everyday `ValueError`s are endless, so ordinary jobs would be refused.
The list refuses none of the 400 jobs in the first ten wide batches. The listed modules rest on the probes of `test_agreement.py`, which cannot be shown to be whole.

**Tests.** `tests/client/test_versions.py`, from 3.11.17, 3.12, 3.13 and 3.14. **Cost.** One comparison for each `hypot` or `dist` that CPython runs; not measured.
