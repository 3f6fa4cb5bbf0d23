# Times, Decimals and other library values in native code

## The problem

Jobs that the receipt called "native" spent 200 to 75,000 ns a record in CPython, and others were sequential for want of one
constant. In the wide set `local_time_heatmap` and `subpoena_export` (a `ZoneInfo`) and `blocklisted_networks` (a list of networks) read the
table in the driver. Nothing told the analyst which line it was.

All figures here are of `native_bench --table payments`: one core, the best of three runs, in ns a record, on a machine that was busy
with other work, so they are good to about a factor of 1.5. "Before" is of one run on 100,000 or 200,000 records.

| for each record | before | after |
|---|--:|--:|
| the hour in a `ZoneInfo` | sequential | 3.1 |
| the same, with the zone looked up by country | sequential | 34 |
| `t.ts.time() >= time(22, 30)` | 5,218 | 1.2 |
| `t.ts >= since`, with `since` in a zone | 2,659 | 1.9 |
| `strftime("%Y-%m-%d")` as a key | 29 | 3.6 |
| `f"{year}-{month:02d}"` | 74 | 5.6 |
| `date().replace(day=1)` | 36 | 4.5 |
| `isocalendar()[:2]` | 223 | 5.0 |
| `replace(minute=0, second=0, microsecond=0)` | 83 | 3.8 |
| an address against 12 networks | sequential | 34 |
| two ints in a set of 41 | 15 | 4.5 |
| `rates.get(t.mcc, 0.5)` | 19 | 7.0 |
| `(amount * rate + fixed).quantize(...)` | 137 | 15 |
| `amount % step == 0` | 48 | 6.7 |
| `amount - fee`, at two scales | 31 | 3.8 |
| `(amount / rate).quantize(...)` | 2,559 | 10 (273 with the quotient made) |
| `amount / rate > 500` | 2,363 | 5.6 (210 with the quotient made) |
| `mean` and `stdev` of the last ten floats | 75,810 | 377 |
| `(id * 0x9E3779B97F4A7C15 & MASK) >> 63` | 4,001 | 4.8 |

Whole jobs of the wide set, by `bench/compare_wide.py` on 4 million records and 4 cores, in ns of processor time a record. It is one run of two rounds,
on a machine with twice as many busy processes as cores, and other changes count in it too. All answers were CPython's.

| job | 348de94 | now | DuckDB, same run |
|---|--:|--:|--:|
| `subpoena_export` | 842 | 17 | 23 |
| `blocklisted_networks` | 365 | 12 | 40 |
| `local_time_heatmap` | 245 | 11 | 10 |
| `sla_by_week` | 58 | 14 | 10 |
| `round_amount_share` | 45 | 25 | 9 |
| `repricing_impact` | 33 | 26 | 18 |
| `daily_volume` | 26 | 22 | 9 |
| `peak_throughput` | 97 | 73 | 25 |
| `benford_test` | 12 | 19 | 9 |
| `abnormal_decline_hours` | 26 | 46 | 8 |

The last four miss by far, and the last two got worse. The loops of their kinds take under 7 ns alone, but for `str(amount)[0]`. `abnormal_decline_hours` took
four rounds with that run's parameters, and one round at 13 ns for the largest country; why was not found. `peak_throughput`'s dict of minutes is held in the
cluster, which takes three rounds.

## Library objects in registers

A datetime in a zone needs three words, and a cell has one.

- **A new tag, with a heap object.** Every sink, codec and comparison would have to learn it, and it would allocate for each record.
- **Packing the zone's number into the word.** Microseconds over 10,000 years take 59 bits, which leaves room for 16 zones and a fold.
- **Chosen: a spread `kBuilt`.** The emitter already merges spread tuples through branches and loops. Such a value is made into the usual atom
  only where it is kept, so nothing outside the emitter changed. `time`, IPv4 addresses and wide ints took the same form in a few lines each.

The cost is a trap: such a value passes for an atom, but has no word. A sink that staged atoms without boxing them crashed on the first
random test. `as_word` now boxes, which closes the whole kind.

## Where offsets come from

Abseil's zone library is linked already, and lists transitions. But the answer must be CPython's, and the two read the rule at the end of a
zone's file with separate code. So CPython is the only source: a worker asks about the two ends of a slot, and bisects where they differ. Half a year is 116
slots, asked once in a worker's life. This is wrong only if a zone leaves an offset and returns within 38 hours; a test checks every installed zone.
A slot with a transition has no entry, so under 1% of a year's records call the machine.

None of that was why the two jobs were sequential. `ZoneInfo` keeps a weak reference to each zone that it loads, from C, and the driver
took that for the job's own use of `weakref`. The tests missed it, as they judge the last of several runs in one process, when the zone is loaded
already. It showed only on a real cluster.

## Keys

A zoned datetime as a key made every fold give up, since equality across zones needs the offset and a `Value` had only the zone's name. The
`Value` now carries the offset, or None in a fold or a gap, which is exactly where Python says that it equals nothing in another zone. That
broke an assumption elsewhere, "only a number can equal a key of another type", in the lookup of held dicts. It was found by reading the callers,
and has a test. Fractions count as numbers in the same place.

## Once for each day

`strftime` was already asked only once for each day, but through a hashed memo that the vector loops cannot read. A table by the day's number is a gather. The
first design knew only `strftime`. Following the arguments' LLVM values back to a day or an hour takes f-strings, quarters and `isoformat` too, with no list of operations.

## Lookups

A direct table of keys and values for an int set would be 24 bytes a slot, and at 16 slots a key it leaves the cache at a few hundred keys. So slots
hold 4-byte entry numbers, and a miss reads only those. Keys that share a slot call the machine.

## Decimals

- Short ones are aligned and multiplied in doubles, which is exact to 2e15 and which vectors can do. An overflow check on 64-bit products cannot be.
- A way of rounding is a mask of 16 cases, so one piece of code serves all but `ROUND_05UP`, inline and in the machine.
- The machine had learned the job's context by asking CPython for trial sums. It now reads it, since division needs the precision.
- A 28-digit quotient is text in an atom, and making and parsing that is most of its cost. Where a quotient is only rounded, the two steps
  are one integer division: with 17 digits or more the first rounding cannot change the second. Where it is only compared, doubles decide all but near ties.
- Not done: a sum of 28-digit quotients rounds at each step, so the driver still adds them in order. It would need the two rounds of a float sum.

`statistics.mean` and `stdev` work with fractions in CPython. Items that span under 100 bits are summed exactly in 256, and rounded once.

## One table of operations

The splitter's list of pure functions had a letter for each result, and native code had its own map of result types and three lists of names. They are now
`program/operations.cpp`. Moving them showed a fault: native code took `stdev` to be a float, so with Decimals it gave up every record.
[Cliffs](cliffs.md) tells how it came to cover containers.

## Costs in the receipt

Compiled code stores its line before it calls the machine, which is one store beside a call. Calls of CPython are counted, and allocations sampled every 4 KiB.
Timing each call would cost as much as the cheaper calls do. The figures ride on partial results, not in their bodies, so a node has them when the driver is gone.
