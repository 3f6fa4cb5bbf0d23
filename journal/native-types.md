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

## In detail, as of 0.6

### What runs where

| how | what |
|---|---|
| inline | int, float and bool arithmetic and comparisons; None tests; `math`; `+`, `-`, `*`, `//`, `%`, rounding, comparisons, `int` and `float` of Decimals of up to 15 digits, a quotient of them that is at once rounded or compared, and `Decimal(str(x))` of whole cents; tuples, named tuples and records; making, moving and reading dates and datetimes, [in any zone](../docs/internals/native-code.md); looking an int, a date or a str up in a container that never changes; list and deque indexing, slices, `+`, `append` and `pop`; attributes; loops, `sum`, `min` and `max`, also through `zip`, `enumerate`, `reversed`, `pairwise` and views; sorting up to five scalars; the job's functions, lambdas and methods |
| in C++, on cells | dict, set, Counter, defaultdict and OrderedDict; sorting, `heapq` and `bisect`; common str and bytes methods, on any characters; f-strings, `format` and `%`; `unicodedata.normalize`; Decimal arithmetic up to 38 digits, in the job's context; `fsum`, `hypot`, `mean`, `median`, `variance`, `stdev`; `isoformat`, and `strftime` of digits; IPv4 addresses and networks; MD5, SHA-1, SHA-256 and CRC-32 |
| in PCRE2's machine code | [most regular expressions](../docs/internals/native-code.md) |
| once for each dictionary entry | whatever depends only on one text field and constants: an operation, a chain, or a helper with its loops |
| once for each day or hour | any operation on constants and on what one date or hour settles, such as `f"{t.ts.year}-{t.ts.month:02}"` |
| by CPython, memoised | other pure library calls, methods and formats; a recursive call from scalars to a scalar, if no function that it could reach uses the record or what the loop changes |

`try` catches KeyError, IndexError, ValueError, TypeError, ZeroDivisionError, OverflowError,
AttributeError and StopIteration natively, where the machine can tell that CPython raises one.

A **record** is given up on:

- an int result beyond 64 bits, or a complex result. A sum's total may be larger. So may, up to 190 bits, what is computed from a
  longer int or from a product with a literal of over 40 bits, as hashes are;
- any other exception, or one that leaves the loop;
- going through a set that has lost members or was made by `^`, or giving one to CPython's library, where the order could
  show (`machine/set_layout.h` knows the order of the others);
- a NaN whose identity or sign matters, such as one that is computed and added to a sum, or `is` on equal numbers, strs or tuples;
- a library result that is not plain data;
- more than 512 MiB of allocation;
- any other recursion, unless it is [on fixed data](../docs/internals/specialising.md);
- a `filter`, `map` or `itertools` iterator that is kept for later, or `permutations`.

Native code then runs its stretch again up to that record, and the carry is copied to the Python engine and back. Where such records come too
close together to pay for that, the Python engine takes ever longer stretches.

A **loop** is not compiled, and its receipt gives the line and the reason, if it has:

- no path that a record could finish;
- a class that defines operators, such as `__eq__` or `__len__`, or whose `__str__` may read a variable that the loop changes;
- more than 256 sinks, 6,000 basic blocks or 40,000 LLVM instructions.

A very large loop is compiled without optimising. So is a **brief** one, in a quarter of the time (`jobs/scheduling/brief_rounds.h`). That is a loop with no inner loop, for a round that reads up to 12 million
records or few values of the leading key. Its hurried code keeps the vector loops. Once its pieces have taken a quarter of a second on a node, or soon will, that node compiles it well, and swaps the code in between two pieces.

### How it works

| in `src` | job |
|---|---|
| `machine/cell.h`, `abi.h` | how values, sinks and batches look to compiled code |
| `codegen/rewrite/` | changes to the piece program that only native code sees |
| `codegen/emit/` | piece program to LLVM IR |
| `codegen/backend`, `compile` | LLVM's passes and code generator; runs in the node |
| `codegen/loader`, `native_engine` | links the object to the helpers and feeds it rows; runs in the worker |
| `machine/` | the heap; in `operations/` the built-in operations, and in `sinks/` the sinks' tables |

**Values.** In memory a value is a *cell*: a tag and a word. In registers it is a set of possible
tags and, unless there is only one, a tag. Strs are interned, unless they are only read ([text](../docs/internals/native-code.md)). A short Decimal is a word, in
storage too (`base/decimal_word.h`). Between records a mark-and-sweep
collection frees whatever the carry, the constants and the sinks do not reach. Objects lie in pages of one size with a bitmap of marks,
so a sweep touches none of them (`machine/blocks.h`).

**Tables.** A dict, a set or an object is rows of cells in the order of insertion, under open-addressed slots that hold half of each hash.
Compiled code probes a key's first two slots itself, also a tuple's. A tuple that is a key is made only when it is added. Objects and dicts that one expression makes share their slots until one gets another key.
Each use of an attribute or a literal key first tries the row in which it last found it.

**Parts.** An object, a dict or a list that is kept for one key or group is never made if the loop uses it only at attributes or literal keys, and makes it in one way (`rewrite/parts.cpp`).
Each part is then a variable in a register, and may have parts itself. A member of an enum that is a constant is compared as its value.

**Walks.** An iterator that only one loop, `sum`, `min` or `max` gets is never made: it is positions in registers, and its tuples stay there too (`emit/iteration.cpp`).

**Types.** The emitter is also the type inference: the program is emitted again until no loop head
and no container's item type has grown. Every tag loaded from memory is checked, so a gap in the
inference gives a record up and cannot change an answer.

**The filter.** Rows run in blocks of about two thousand. A vector loop, derived from the body's LLVM IR, first
drops the rows on which the body can have no effect. Any row in doubt passes, and the body runs in full on it.

- It compares text by dictionary code, also with the members of a constant set, list or dict (`machine/searches.h`), and decides comparisons of `exp` and `log` results from bounds.
- With AVX-512, it reads a table of up to 32 words by permuting registers: the results for up to 15 texts, a constant set of up to about 20 ints, or a Decimal's scale.
- Bounds on libm's other functions, except `fmod`, show where a call cannot fail. So a score that is computed before a test is not computed for the rows that the test drops.
- A top-k sink's threshold is a limit like any other, so most records are never scored.
- It can read a carry that follows from the row before, such as the previous account or a run that most rows reset.
- Its logic is reduced to a short formula of the tests (`emit/masks.h`), and guards on constants are made once.
- A filter that passes nearly everything is switched off for a while.

**The gate.** A filter with dear tests, such as a score or a lookup, gets a loop in front of it that makes only the cheap ones, wherever the job has them. While that passes few rows, they are
moved together, and all the other loops see only those. If the job looks for a parameter in a field, as in `t.merchant == wanted`, a *search* comes before both. It reads no times, floats or
Decimals, and rules out the batches in which nothing can match.

**Late columns.** A column that the first of those loops does not read is checked and decoded only for blocks in which some row has passed
(`storage/late_cursor.h`). It is then read for the whole block, so this pays where the rows that pass are rare or lie together.

**The tally loop.** Where many rows pass, a second vector loop computes each call's keys, and its addend or the value that it ranks by. It calls libm
row by row where it must. The machine then adds up the block's sums, and drops each call that can change nothing: a member that its set has, or
a value that is not its group's best, last or among its first few. The body runs, in order, only on rows with any other call or effect, a new key or a
doubt. Where a count of instructions says that it pays, the filter runs first and the rows that it passes are moved together
(`machine/dense_rows.h`), so that the tally loop computes on no others. Keys whose words span few combinations, with text as dictionary codes, find their groups in an array; others are hashed.

**Prefetching.** A long vector loop, or a body that has none in front of it, fetches the next block's
bytes as it goes. Once a sink has thousands of groups, the body also fetches the group of a later row (`emit/groups_ahead.h`).

**Windows.** A deque of times that is trimmed from the left and then only compared in length is
trimmed just as far as that comparison needs, and fully before the kernel returns. If it belongs to the leading key, holds the key's second
column and is compared with at most 63, a *scout* (`rewrite/scout.cpp`) compares each row with the one that many rows back. The body then
runs only near the rows on which the comparison can hold.

**Sinks.** Compiled code finds a group by probing a table of key words. The first time that it sees
some words, the machine finds their group by dict equality. Addends are listed; ints are totalled
after each block.
A table whose keys include the leading key forgets those that have passed, and so stays in the cache.
The state of a leading key is logged once, so it needs no table.
A tuple, named tuple or record of scalars is handed to a sink item by item, and never made. Calls with no fold are written to a small buffer,
with a text field as its dictionary code, and go from there to flat typed columns (`runtime/scalars.h`), which merges also work on.

**Sent dicts.** A held dict that is sent to every piece, and read only by key, decodes each value when it is first looked up
(`machine/boxes.h`).

**Floats.** There is no fast-math and no fused multiply-add. libm is called through names that LLVM
does not recognise. Where its result is not finite, CPython decides whether that is an error.

The object's format has no version: a node's compiler and its workers come from one build.

### Text

A str that is compared, stored or used as a key is interned, so its address stands for it. One that
only feeds other operations on text stays *loose*: it lies in an arena that is emptied whenever the kernel returns, and a slice shares
its bytes. The compiler tells the two apart by the uses of the str's word (`emit/text_uses.h`). A field that waits in a variable, as with
`previous = t`, is interned only if it is used.

A run of instructions that depends only on one text field and constants has a table by dictionary code (`emit/entry_runs.h`), which the vector loops read too.

Each other operation on text has a memo that compiled code probes by its arguments' words, so `f"{year}-{month:02d}"` or `c.isdigit()`
costs a few nanoseconds once seen. A key is stored when it misses twice in a short while.

If most entries of a column's last dictionary were interned, those of the next are interned all at once, with prefetching. If many of the rows that passed needed one, just theirs are.

The machine has no Unicode tables. It asks CPython once about each character beyond ASCII.

#### Patterns

`search`, `match`, `fullmatch`, `findall`, `finditer`, `split`, `sub` and a match's groups and spans run on PCRE2's JIT, after
`machine/text/pattern_syntax.h` has rewritten the pattern. PCRE2's own short cuts are off, as they miss matches. In their place, one pass over an ASCII text looks for strings of which every match must hold one (`machine/text/clues.h`).
CPython does the call instead for:

- a count on something that may be empty, or on a group with another capture inside;
- a capture in a lookaround, a possessive count, an atomic group, a condition, or flags for part of a pattern;
- a bytes pattern, `pos` and `endpos`, or a replacement with an escape other than `\1` to `\9`;
- text with a character on which the two differ, such as the Kelvin sign under `IGNORECASE`, or a pattern with one beyond U+FFFF under it;
- a match that passes PCRE2's limits on steps or stack.
