# Regular expressions missed matches

**Found by** an independent tester (a model), reading the code.

**How it showed.** In a loop, `re.search(r"(?:INV-\d|INV).*?(\d{4})", "INV-2026")` found nothing. Under `IGNORECASE`, a set with a capital beyond U+FFFF
matched where CPython 3.11 does not.

**Cause.** PCRE2 10.42 skips places where it reasons that no match can start, and that reasoning is unsound for alternatives of different lengths before a count,
and for some lookaheads. The random patterns in the tests had so many letters that their parts seldom competed for the same text.

**Fix.** All three of PCRE2's short cuts are off: those for the start, for a leading `.*`, and for counts that need give nothing back. Only the first was seen
to be wrong, in 240,000 further patterns, half of them with the other two on. A caseless pattern that names a character beyond U+FFFF is left to CPython.

**Test.** `NativeText.PatternsOnSmallAlphabets` compares 2,000 seeded patterns over three letters with `re`, in UTF mode too. It fails with the short cuts on.

**Cost.** Nanoseconds a record on 400,000 texts of about 45 characters, one worker, a busy machine; medians of three runs, old and new in turn:

| pattern | before | after |
|---|--:|--:|
| `INV-\d{4}` | 137 | 162 |
| `(?i)refund\|chargeback` | 189 | 218 |
| `findall` of `\w+@\w+` | 246 | 593 |
