# A folder for each stage, and a record of plans

## The problem

The lint checked that top folders depend one way, and they did. But `analysis`, `frontend` and `driver` each held several stages, and an independent reviewer (a model) counted 33 pairs of their subfolders that included each other.
Seven places choose a loop's plan. Before that is redesigned, the stages need borders that a tool can check, and a way to see whether a plan has moved.

## The folders

| option | verdict |
|---|---|
| untangle first, then move | every other change would have been written against paths that were about to go |
| move first, and allow any include between the new folders | nothing would stop the tangle from growing |
| **move first, and list each upward include** | chosen. The lint fails on a new one, and on a listed one that has gone |

The move changed no line of code, but for parting the input of planning (`analysis/lowered_loop.h`) from its answer. It left 66 upward includes, which say where the redesign has to cut:

| from | to | includes | mostly |
|---|---|--:|---|
| `transform` | `plan` | 27 | closing groups and fusing loops write cells and ask for routes, so they are planning already |
| `collections` | `driver` | 18 | a collection runs loops through `loop_runner.h` and the global run of `table_stream.h` |
| `frontend` | `collections` | 11 | hooks call each kind of demand by name |
| `pass` | `collections`, `driver` | 8 | a pass builds held collections and splits hot keys itself |
| `analysis` | `plan` | 2 | a `Loop` has a plan's remarks and joins, and inference knows about logs |

Two lines in `CMakeLists.txt` close the cycles for the linker, and go with the last of those. Namespaces did not change, so `machine` is still in `codegen`, and `transform` and `plan` in `analysis`.

## The record

Only 180 written cases recorded a plan, and none of the benchmarks' 377 jobs.

| where to record | verdict |
|---|---|
| on a real cluster | pieces are sized by measured speed, and a late node's share is run again, so steps and rows would vary |
| **in the differential runner, with a fixed seed** | chosen. The splitter reads the clock only for receipts. It takes three minutes of one core |

Each job gets a fresh runner, since one keeps plans and machine code. The table has 12,000 records in about eight pieces, and state is held above 300 entries.
So the figures show that a plan has changed, and in which direction, but not what it costs at full size: `bench/growth.py` counts that. The runner also cuts again and skips blocks at random, so a change that draws once more can move `read` or add a step.
