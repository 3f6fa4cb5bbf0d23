# State in classes costs what plain state does

## The problem

Jobs in a team's style ran at half of DuckDB's rate. The plan was to make rows narrower and fewer. A profile of `batch7` said that among its jobs that are parallel and native, rows were the lesser cost.
So I wrote 70 short loops in a team's idioms, many beside a plain twin. **A class cost 3 to 30 times what its twin did**, for three reasons:

1. `t.kind == Kind.PURCHASE` looked the member's value up for each record. That call kept the test out of the vector loops, in nearly every job of the batch.
2. A detector or a window for each account was a table in the heap. Each use of an attribute checked its row, and the rewrites for windows did not see the deque.
3. A `Histogram` for each channel read its own `edges`. That made the update no fold, so every record was regrouped by five keys. Such a job does not scale at all.

## How it was measured

Processor ns a record of all processes, on one node of six workers, one job at a time. The machine's load was 60 to 110 on 32 threads, and runs of one job differed by up to a third. Only larger differences count.
Answers were compared with those of the starting commit.

**Use more than 12 million records.** Smaller tables get [hurried code](hurried-code.md), and my first ranking, on 7.5 million, made simple loops look twice as dear as they are.

## What each change gains alone

Each loop stands in the row of the change that it was written for. Those with an enum's test also gain from the first row. They are on 12.5 million records, or 20 million with a star. About 3 ns of each is fixed costs.

| change | loop | before | after | plain twin |
|---|---|--:|--:|--:|
| a constant member of an enum is its value | a count of sales | 14 | 5 | |
| | `in` a frozenset of members | 27 | 4 | |
| **parts**: the carried object is never made | a moving average in an object inside another | 41 | 16 | 10 |
| | a window of times in a class | 33 | 9 | 9 |
| | a window of pairs in a class | 58 | 28 | |
| | the last record in an attribute | 28 | 13 | |
| | a dataclass of five totals and streaks | 32 | 13 | |
| `maxlen` is read inline, so the deque's items keep their type | the mean of the last five* | 61 | 19 | |
| **settings** are read without the entry | a histogram for each channel | 169 | 11 | |
| | two of them in a monitor | 210 | 11 | |
| | bins of a computed width | 91 | 7 | |
| | a limit in each of five ready objects | 53 | 7 | |
| | a limit that is looked up by the entry's key* | 74 | 8 | |
| `Decimal(str(x))` of whole cents is arithmetic | a sum by country | 460 | 28 | |
| `Decimal` takes a loose str, and whole cents are written as an int is | `Decimal(f"{x:.2f}")`* | 367 | 205 | |
| a regrouped record leaves out unread columns | each merchant's records, sorted* | 736 | 629 | |

## The designs

**Parts** could have been made in the planner, with a variable for each attribute. Every stage, the restoring code and the splitting of hot keys would then have had to know. In the compiler's own rewrites nobody else does:
the engine takes the carry apart in `start` and puts it together in `take`. The variable keeps True in the object's place, so tests of whether it is bound or None need no change.
The one proof is that no register which may hold an earlier object is used. A variable that already has an object at loop entry is left alone, since it might have another shape.

**Settings** could have been taught to the prover, as slots that are never written. It would still need their values in the piece. Rewriting the loop first gives that, and lets the specialiser unroll `bisect` over the edges.
The rewrite is tried only where the plan logs each call or carries shared state, and kept only if the plan is then better. So no other job is planned twice.
The first version copied `list(edges)` for each record, and evaluated `[0] * 10` in case it might raise. That took 88 and 226 ns: a fold alone was no gain.

**Unread columns.** A record's key is what it is compared and hashed by. Dropping it from the record would have touched both engines and the driver. The stage makes whole records with constants in place of the unread columns,
so only the rows change. A list of the steps that merely move records is the proof. It applies only where the stage takes each entry as it is completed, since after a stop the driver would need the real records.

**Boxes.** The last stage of `common_point_of_purchase` interned a box's strs one at a time, and waited for memory at each. It now interns them together, and large sets fetch ahead.
That stage went from 102 to 69 ns a record. The whole job's gain is within the noise.

## The mixes

These are the 52 jobs of `batch7` that were parallel and native at the start, on 20 million records and quiet cores. Each was run once, so only the large differences count. The later build has other changes of the same day too. DuckDB was not run again.

| ns a record | before | after |
|---|--:|--:|
| the everyday mix | 26 | 19 |
| the incident mix | 38 | 34 |
| the month-end mix | 48 | 35 |
| `score_drift` | 196 | 11 |
| `merchant_payables` | 104 | 49 |
| `spend_spikes` | 42 | 22 |
| `merchants_above_peers` | 92 | 66 |
| `common_point_of_purchase` | 426 | 446 |

The 40 jobs of the heavy mixes give the same answers as before. Nearly all took a quarter less time, also those that none of this touches, so I put that down to the machine's load.

**Ten times the records.** From 2 to 20 million, the median of those 52 jobs took 4.5 times the processor time, and 50 took under 9 times. The small table's fixed costs and hurried code flatter that, and nothing larger was tried.
`merchants_above_peers` took 13 and 10 times in two runs: it has one round at the small size, and three at the large one. `model_auc` took 17 and 23 times, as its `sorted` then runs in the driver.

## What was not built

| idea | what was found |
|---|---|
| one entry and one row for several dicts on a key | Three dicts on 50,000 merchants cost 190 to 270 ns, and one costs 43. Nearly all of that is their rows. A shared lookup alone would save about 14%, so the rows must be shared too. **This is the largest gain that is left.** |
| a tuple key as several word columns, and short texts as words | It needs rows that are ordered by more than one word. A frozen dataclass as a key costs 75 to 100 ns, and would gain in the same way. |
| flushing a table that outgrows its limit | No job of these gave up a round at 20 million, since the pilot foresees it. |
| listing the calls of a fold that hardly shrinks | A fold costs 40 ns and a row 150, so it pays only where over three quarters of the calls are distinct. It belongs in `Outlets::program`. |
| union-find at 50 ns an edge | It takes about 350 ns with int keys, and over 1,000 with tuples, from an estimated count of edges. With tuples, as much again goes to handing the dict back: `to_value`, sealing, saving, loading, unsealing and `to_python` each walk all of it. The rest is interning, marking the heap and the loop itself. No one step is much over a tenth. |

Two smaller things. `RowStream` starts each piece at its least portion, which makes a third more rows for 50,000 keys than are needed. And the text of a float or a Decimal goes through a memo that varied amounts defeat, at 150 to 200 ns.

All of this added about 1,300 lines to the splitter and the compiler, and removed none of their mechanisms.
