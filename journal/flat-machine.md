# Flat state in the machine, and objects as columns

This builds the machine's part of [flat state](flat-state.md). Jobs that keep dicts, sets or a previous record in a piece take up to six times less processor time, and
usually a third to a half less. **Jobs whose state leaves a piece gain 0 to 30%**, because their time is in the rows and the exchange. The aim of 12 ns a record is missed.

## The problem

A profile of 279 jobs alone (four tuning batches, the fixed mix and `bench/large_state.py`; 2 million records, one node, four cores) gave these shares of all samples:

| what | share | cause |
|---|--:|---|
| generic arithmetic | 7% | nearly all one job. A value with over six possible tags went to `Machine::apply` for each `+` |
| tables | 5% | 40-byte entries, a search one by one in small tables, and a tuple made for each lookup |
| interning | 4% | `prev = tx` interned every text field of every record |
| the heap, and a worker's `malloc` | 4% | 81% of `mi_malloc` was one load, from a cold free list. Each object was two blocks, and a sweep touched each |
| boxes | 2% | each was encoded with a *specimen*, a tree of Values that showed its type |

Native code gave up on a pass of `reissue_candidates` because an inlined property is guarded by `type(x) is C`, and the machine could not tell whether two classes are one object.

## What was built

1. **Pages with bitmaps of marks** (`machine/blocks.h`) under sequences, tables, atoms and their buffers. A short tuple is one block.
2. **One layout for dicts, sets and objects.** A slot has half of the hash, so a table grows without reading a key. Equal keys hash alike, so `1`, `1.0` and `True` need no second mode:
   only keys whose slots match and whose words differ are compared in general. A set's row is one cell.
3. **Shared slots** for the objects and dicts that one expression makes, and a guess of each name's row that is learned as the code runs. The old guess was made by the compiler, and
   missed every object that came from `__init__`, a box or the carry.
4. **Text that waits in a variable** stays a dictionary code. This is done on LLVM's phis, so it needs no notion of a record.
5. **Inline arithmetic** on values of unknown type.
6. **Columns for objects, small dicts and lists, and unions** of scalar kinds. A part that can change gets a column for each kind that inference allows, and the union is narrowed to what the runs
   held. So a `0` that is left in a few entries costs no round, and a later stage still sees plain floats if there was none. A dict or list is taken apart only if inference says that its keys or length
   are fixed, since the first few may agree by chance. Other boxes go into one buffer with one type.
7. **The first probe inline.**

## What each gains

In ns a record: the median and range of three runs, with the builds in turn, on a machine with a load of 100 to 200 on 32 cores. The last column has other work of the same day too,
which adds a round to `sorted_lists` and the last four jobs here. Every answer had the first build's `repr`.

| job | before | with 1 to 5 | with 6 too | mostly from |
|---|--:|--:|--:|---|
| `what_came_before_fraud` | 138 (85-142) | 22 (19-31) | 21 (17-27) | 4 |
| `fit_standard_scaler` | 2,614 (2,179-2,940) | 811 (793-854) | 777 (744-784) | 5; it has since become a relay |
| `fraud_rate_on_first_device_use` | 124 (101-126) | 53 (39-54) | 44 (41-51) | 2 |
| `refunds_without_purchase` of `batch2` | 143 (128-152) | 69 (56-72) | 70 (64-74) | 2 |
| `pin_lockout_preview` | 61 (49-78) | 37 (36-37) | 35 (30-35) | 1, 2 |
| `score_against_recent_scores` | 163 (153-196) | 117 (103-120) | 99 (93-104) | `fsum` no longer copies its list |
| `distinct_members` | 90 (89-102) | 57 (57-65) | 57 (26-57) | 2; the aim is 44 |
| `sorted_lists` | 296 (285-297) | 257 (249-342) | 238 (137-268) | 1; the aim is 54 |
| `reissue_candidates` | 1,287 (1,277-1,318) | 1,201 (1,104-1,284) | 901 (881-952) | 6 |
| `merchant_underwriting_features` | 817 (789-853) | 736 (691-759) | 753 (745-910) | |
| `recycled_references` | 219 (197-230) | 203 (184-204) | 192 (158-195) | |
| `merchants_with_many_faces` | 263 (231-295) | 265 (249-280) | 260 (250-278) | |

"Mostly from" is read from profiles: 1 to 5 were not timed one by one. Six jobs of the fixed mix stayed within their noise.

The first probe was timed by itself, with `native_bench` on a million records. The ranges are of three runs.

| loop, with state for each account | before | a call of the machine | inline | compiling, ms |
|---|--:|--:|--:|--:|
| a set of countries | 6-13 | 10-14 | 3-7 | about 2 more |
| a dict of counts by merchant | 45-59 | 25-39 | 20-27 | about 4 more |
| a set of pairs, which is never inline | 76-100 | 28-57 | 48-56 | |

## What failed, and what was left

- **Prefetching a sink's slots** from the tally loop, where most keys are new ("Try prefetching a sink's groups from the tally loop"). The miss is about half of such a loop.
  With 500,000 keys in a piece it took 81-90 ns in place of 110-239, but with 64,000 it gained nothing, and nine real jobs moved by -10% to +25%. It was removed.
- **Growing a table packed its old slots in place**, and so ruined those that it shared with others. `random_layouts.py` hung on it, before it landed.
- **Sinks and constant lookups keep their own tables**, against the design. A sink's has its key's words in the slot, which is one miss and suits the tally loop. `word_indexes` has no chains, so that vector
  loops can gather from it. That is reasoning: the other way was not timed.
- **Lists stay cells**, and there is no pool of buffers. After 1, `sorted_lists` spends about 15 of 270 ns on its tuples, and a worker is reset between users.
- **Computed text that is a key is still interned**, at about 40 ns a row in `merchants_with_many_faces`.
- **The next gain** is likely in the rows: each attribute of `reissue_candidates` is a sink of its own, which looks the same card up and writes its own row. One row for all of a key's sinks would divide that.

## Tests

`tests/differential/random_layouts.py`, the last two tests of `test_boxes.py`, and five of `tests/codegen/state_test.cpp`. AddressSanitizer does not see the blocks within a page.
