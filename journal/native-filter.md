# Native code: the filter and the sums

All figures are ns a record on one core of a machine with a load average of 30 to 90. Runs that are
compared were made side by side.

## Where the filter comes from

A filtered scan is dominated by mispredicted branches, so idle rows should be dropped without one.
We considered a second, speculative evaluator of the piece program, which would repeat Python's rules
for mixed comparisons and overflow, and LLVM's loop vectoriser, which does not take loops with side
exits. Neither was built. The filter widens the body's own LLVM IR, so guards come along by
themselves: a row that would fail one simply passes.

The useful idea was *doubt*. Since passing a row is always right, a vector need only be right for
usual values. That allows dividing ints as doubles below 2^52, comparing text by its first dictionary
code, and deciding comparisons from bounds.

## Bounds on exp and log

A double's upper bits are a piecewise linear log2, at most 0.0861 too low. That is coarse, but a
top-k threshold rules out almost every record by a wide margin. riskiest takes 5.4 ns, where
hand-written C++ that calls libm on each record took 17.6 to 25.6.

It first measured 11 to 12 ns, and we blamed the vector loop. The generator's `channel` dictionary
repeats "web" three times, which put a fifth of the rows in doubt; storage does not repeat entries. With
that and prefetching it took 7 to 9. About 40% of the rest was Values made for calls that were soon displaced.
Keeping those as cells, with the change to sums below, took it from 8.1 to 5.5 on 65,000 records.

## Prefetching

| 4 million records | none | 256 rows ahead |
|---|--:|--:|
| spend_by_category | 3.8 | 2.4 |
| most_declined_merchants | 1.9 | 1.0 |
| follow_the_money | 7.1 | 2.5 |
| longest_decline_run | 4.3 | 3.0 |

Prefetching 1,024 or 2,048 rows ahead into the second-level cache was no better. In the same runs
amount_histogram went from 4.0 to 7.8, but it moves between 3 and 7 from run to run either way.

## Int sums: a guess that did not pay

amount_histogram takes about twice as long as the C++. We guessed that later loads were waiting for
the address of the store to the group's total, and changed the code to list addends and total them
after each block. In cache, best of 3,000, two runs each:

| | adding in place | listing |
|---|--:|--:|
| amount_histogram | 2.6, 4.1 | 2.8, 2.8 |
| counts by `mcc` | 1.7, 2.0 | 1.8, 1.8 |
| a sum without keys | 1.2, 1.4 | 0.9, 0.9 |

So the guess was not confirmed. Listing stayed, because ints and floats now share one path and
overflow handling left the generated code. The histogram's loop is about 50 instructions for each
surviving row; an array for small int keys, in place of the probe, is the next thing to try.

## Still slow

velocity takes 8 to 10 ns against 0.9. The C++ compares each record with the one `limit` places back
and has no deque, while we run the analyst's `while` loop. Loops that change the carry on every row,
as all per-key loops do, get no filter.

[What a record costs](cost-per-record.md) takes these up, and removes the prefetches.
