# The listed differences of newer Pythons are refused

The README listed uses that got the cluster's answer from another Python. Running the analyst's own Python will end the kind, so each is refused by the smallest means, and nothing more is imitated.

| use | refused |
|---|---|
| `hypot` and `dist` with a result under 1e-305 | when the job meets it, from 3.12. Native code already left numbers under 1e-100 to CPython |
| `dir` of an enum's member | when the job calls it, if the client's leaves out the other members |
| an `ip_interface` of an IPv4 address written as IPv6; a scoped address's `reverse_pointer` | when the job meets it, if the client writes such addresses with dots |
| `array` with the text `w`, under a handler of `ValueError` | by the job's words, from 3.13 |
| `urljoin` and `urldefrag` | by the job's words, like `urlunsplit`, whose change they share |

**What failed.** Refusing `dir` in any job with an enum refused `functions_that_agree` in `versions.txt`, which lists a plain class. The first question for `dir` asked a `StrEnum`, whose answer never changed.

**Not covered.** Earlier searches also named `parse_qs` of bytes that are not ASCII, a CSV field whose own `__str__` has a carriage return, and a few letters in `idna` and in patterns that ignore case.
A job may also catch the error of some other call that only a newer Python allows. No list can be shown to be whole.

**Tests.** `tests/client/test_versions.py`, from 3.11.17, 3.12, 3.13 and 3.14. **Cost.** One comparison for each `hypot` or `dist` that CPython runs; not measured.
