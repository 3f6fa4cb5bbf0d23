# Patterns in PCRE2

## The problem

RE2 answered only whether a pattern matched, and only on printable ASCII. Groups, `findall`, `sub`, `split`, and any text with an accent or an emoji went to CPython,
at about a microsecond a call. A match was the encoded call that made it, so each of its methods ran the pattern again.

## Options

| design | verdict |
|---|---|
| RE2 for groups too | Not built. It has no lookarounds or backreferences, and its `\b` and `\w` are ASCII only |
| one byte for each class of character, as CPython sorts them | Not built. It would agree by construction, but recompile for each new class, and lose backreferences |
| **PCRE2's JIT, behind a translator** | Chosen. It backtracks in the same order as `re`, and Debian has it |

The translator parses the pattern and writes it out again, with every character as a number and `\s` as a list. It refuses whatever is not known to agree
([the list](../docs/internals/native-code.md#patterns)). ASCII text gets code compiled without UTF.

Agreement on Unicode is not assumed from version numbers. The first time that a character beyond ASCII meets a pattern with `\w`, `\d`, `\b` or `IGNORECASE`, both engines
are asked about it, and text with a character that they differ on goes to CPython.

## Evidence

`tests/codegen/text_test.cpp` draws patterns from a grammar, with flags, and compares every function's result with CPython's, groups and spans included.
87 further seeds, which is about 35,000 patterns on 12 texts each, found no difference. Nor did ten classes on every code point, plain, with `IGNORECASE` and with `ASCII`.

One longer run never ended, and its memory grew past 6 GB. The profile was all inside CPython 3.11's own matcher, and it did not recur once the grammar had no possessive counts
on groups. The translator had always refused those.

Processor ns a record, measured as in [the entry on text](loose-text.md), with `compiled_patterns` on and off. Off means CPython for every call, which is slower than RE2's share was.

| job | with RE2 | on | off |
|---|--:|--:|--:|
| personal_data_in_memos | 227 | 54 | 1,315 |
| invoices_paid_by_several | 640 | 99-109 | 1,050 |
| common_memo_words | 210 | 28-32 | 134 |
| scam_wording_alerts | 41 | 19-21 | 145 |
| top_trading_names | 93 | 20-22 | 73 |

PCRE2 looks for a required letter before it backtracks, so `(a+)+b` fails at once on text without a `b`. The test of endless work past a `break` now uses `(a+)+[bc]`,
on which PCRE2 reaches its limit of steps and hands the call to CPython.
