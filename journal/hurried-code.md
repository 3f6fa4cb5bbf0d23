# New code starts hurried

**Problem.** Every analyst brings new code, and it waited 68 ms where known code waited 38. Of the difference, 19 ms were LLVM and 6 the client's packing. The target is 1.25 times.

Figures are the interactive jobs of `batch5` and `batch6`, weighted as in the everyday mix, one at a time, with 60 users in turn, on 7.5 million records and three nodes of two workers. The machine's load was 50 to 200,
and the same run varied by a factor of two. So only ratios within one run, and large differences, count.

## Where a compilation goes

For the 80 programs of `batch5` that read many records: instruction selection 31%, register allocation 10%, a hundred other passes of the back end 40%, and our own emitter and LLVM's tidying 6% each. No pass is worth removing alone.

| option | mean ms, two runs | ns a record on the eleven loops of `native_bench` |
|---|--:|---|
| as it was | 23, 26 | 1.5 to 8 |
| without 57 passes that have nothing to do here | 25, 27 | the same |
| without 20 minor ones too | 21, 24 | the same, within the noise |
| and with FastISel | 15, 17 | the same, within the noise |
| and without scheduling, sinking and InstCombine | 13, 15 | one loop took 8 to 12 in place of 5 |
| **no optimising at all, but with the vector loops** | **6, 8** | nine within 3 ns, and most within 1. Two scalar ones took 7 to 10 in place of 4, and 22 to 34 in place of 6 |
| the same without vector loops, as for look-ups until now | about 5 | not timed |

I had taken the vector loops for the dear part, and expected unoptimised code to be several times slower. Both were wrong. A vector loop is one long block, in which the quick allocator does well, and most of a real job is decoding and helpers.

## The design

A round of up to 12 million records gets hurried code. That is where a nanosecond or two for each record adds up to the 17 ms saved. Larger rounds are compiled well at once, as before.
A program with an inner loop is never hurried: one piece of it can run for any time, and code is only swapped between pieces.

Each node counts what a program's hurried pieces have taken there. At 250 ms, or when the rest of the share makes that likely, it compiles the program well, and the next piece takes that code. No piece waits.
This replaces the rule that compiled well after any round of 10 ms, which would now have compiled every job twice.

| `batch6`, ms | new code | known code | ratio | compiling |
|---|--:|--:|--:|--:|
| before, two runs | 129, 98 | 59, 60 | 2.2, 1.6 | 34, 26 |
| hurried, but a pilot still asked for good code | 102, 104 | 59, 71 | 1.7, 1.5 | 7, and the pilot's |
| now, one run on a quieter machine | 60 | 44 | **1.36** | 6.5 |

**The target is missed.** What is left is 5 ms of compiling, 5 of packing, and 6 in pieces: an unknown program is cut into twice as many, as it may be slow.

## The client

Packing a new function took 5.1 ms against 1.2 for a known one, in a tight loop. The 16 to 19 ms of an earlier review did not show here; parsing a job's whole file, once, is the largest part.
`ast.walk`, `dis` and generators inside generators were most of the rest. With plain loops it took 3.2, 5.0 and 3.9 ms, and the median job 2.3 to 3.0 in place of 3.7. A third of that is CPython's own parser and compiler.

## Not built

- The good compilation from the start, on another core: it would be wasted on most jobs.
- Compiling on one node for all that need it. Three nodes may each compile one program, but only after 250 ms each.
- The row with FastISel as the only tier above 12 million records. Its code seemed as fast, but this machine could not show a tenth.
