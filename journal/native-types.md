# Native code: values, types and memory

## The problem

Three quarters of unseen jobs must run natively, bit for bit, and a new job must compile in 10 to
25 ms. Analysts write `total = 0` and add floats, keep `None` in a variable that later holds a tuple,
and nest dicts in lists. A compiler that needs one static type for each value refuses most of that.

## Options

The first two were only reasoned about.

1. **Monomorphic types and typed containers.** The fastest code, but each container needs a layout
   for each item type, and any gap in inference is either a refusal or a memory error.
2. **Everything dynamic.** Complete, but every operation is a call or a dispatch.
3. **Tagged cells in memory, tag sets in registers, and a check on every load.** One runtime serves
   all containers. Inference only predicts, so a wrong prediction hands one record to Python.

We built the third. To write each operation once and not twice, there is no separate inference pass:
the emitter runs until nothing widens. All emissions of a benchmark job together take 0.3 to 1.1 ms,
against 6 to 20 ms in LLVM's code generator.

For memory we first meant to copy the live carry to a fresh arena. Sinks' key tables and the memo
hold addresses of interned strs, and copying would have to rebuild both, so objects stay in place
and are swept.

## What the first version got wrong

Figures are ns a record from `native_bench` on a heavily loaded machine; repeats differed by up to 2x.

| job | first | cause | after |
|---|--:|---|--:|
| z_scores | 56 | a call for each attribute | 12, trying the attribute's usual place inline |
| top_by_country | 194 | every call of a keyed top-k went to the Collector | 7, with a threshold for each group |
| monthly_revenue | 90 | `strftime` of a new timestamp each time | 17, rounding it to the day before the memo |
| above_median | 1,900 | `statistics.median` in CPython, on copies | 139 |

Calling CPython was meant to be the cheap way to breadth. It costs over a microsecond when the memo
misses, which made such "native" jobs three times slower than the Python engine. Counting those calls
by operation over 80 unseen jobs showed that nearly all were on Decimals (`abs`, `quantize`, `str`,
formats) and regular expressions. Decimals were first interned text; short ones now live in the word.
Patterns go to RE2 where both engines must agree. Interning made a Value for every new str, and now
does so only on export. In the differential harness, control_totals went from 3,536 to 503 ns,
reference_screening from 7,904 to 1,026, and audit_sample from 3,368 to 747.

## Bugs that tests found

- Edge values: `s[k:]` raised IndexError, because the builtin for `s[k]` took the slice's first bound.
- Edge values: no exception was caught after a second `except` clause, which the front end lowers to
  `isinstance` on the exception.
- Sinks against the Collector: helpers signalled failure with any negative word, and a negative Decimal
  in a word is one.
- Random loops: a carry holding one list twice was exported as two lists. The test had skipped the
  cases that the Python engine declines; listing them showed that native code did not decline.

## Compile time

| LLVM instructions | optimised, ms | not optimised, ms | slowdown of the code |
|--:|--:|--:|--:|
| 709 | 32 | 5 | 1.7x |
| 1,909 | 84 | 13 | 2.4x |
| 4,609 | 262 | 41 | 2.5x |
| 12,109 | 1,848 | 162 | 1.3x |

So loops beyond 5,000 instructions are not optimised. InstCombine costs under 1 ms on short loops,
but 8 ms on riskiest's 571 instructions and about 950 ms on 4,609, so it runs only up to 500. Switching
off a dozen of the code generator's passes gave no gain that we could measure. Unoptimised code first
and optimised code later would suit small tables; it was not built.
