# A review of the design, the defaults and the docs

The finished code was read by a model that had not written it. It followed one write and one job from the socket to the
answer, and looked for dead code, repeated logic, and warnings that stand for lost data. The two paths are now in
[the architecture](../docs/internals/architecture.md#following-a-write).

## Structure

Folders depend on each other one way only, the store's never include the splitter's except in `worker`, and no file had
600 lines. Neither path doubles back, apart from the trips between a driver and its node that the design needs.

The fault was size. `analysis` had 98 files side by side, `frontend` 77, `codegen/machine` 68 and `driver` 59, with names
such as `heap`, `term` and `gate` that say nothing alone. They now have a subfolder for each step or subject.

| option | outcome |
|---|---|
| a library for each step, with a checked order | not done. The analysis's steps call each other: classifying tries a split and proves it again, and a later stage is planned like any loop |
| **subfolders of one library, with the same file names** | the folder gives the name its meaning, and git follows the moves |

## Dead and repeated code

| method | found |
|---|---|
| the linker's `--gc-sections` report, on a build at `-O0` with `-ffunction-sections` | 21 functions that the program never calls. Four went. The others serve tests and benchmarks, except `Layout::protocol`, which waits for a second release, and `LogMember::leader` |
| names that occur only once | a field, an accessor and a test helper |
| runs of six equal lines | declarations, tables, and the demo's own copies of benchmark jobs |
| comparing the tokens of whole functions | eight small helpers that stood two or three times. Each now stands once. A few of one line were left |

The guess had been that 110,000 lines hide thousands of dead ones. Under 100 were dead. The largest was
`View::extend`, an earlier way to complete a lagging replica, which only a test still called. The check for UTF-8 was written
by hand, and is now simdjson's. Six benchmarks each read `/proc` in their own way; they now share `bench/rig/processes.py`, on psutil.

All 65 settings stay. Many exist so that the simulator can make caches and timers tiny, and `cut_ranges` is needed for a figure.

## Defaults

Each of these lost data, or could, with nothing but a sentence in the docs against it. Each now has a test.

| fault | now |
|---|---|
| `save` with a `key` that two entries share kept one of them, and reported the full count | it is refused |
| a retention rule with `ms` for a column of seconds deleted the whole table within a second | it is refused, if the table's first records are of a likely date in a coarser unit |
| `load` counted repeated keys only among the first two million records | it counts all |
| `db.load` of a DataFrame never counted them, and ignored a `key` that differed from an existing table's | it counts them when it makes the table, and refuses the other key |
| `1.234` was read with a decimal point, and nanoseconds were dropped, in silence | each has a note |
| `worker.crashed` counted every driver that retired: 9 in 10 jobs that change a module | it counts crashes |

Counting all keys in a hash set would take over 9 GB for a billion records. Counting the table after the load takes no memory,
but works only for a new table; the Python client does that. The command keeps eight bytes a record in a temporary file. On 10 million
records of four columns, 8 threads and three local nodes, a load took 1.22, 1.21 and 1.24 s, against 1.20, 1.06 and 1.17 s before.

A note is weaker than a refusal. But a file of prices with three decimals is common and a comma-separated one with dots for
thousands is rare, and loading corrections under the same key is a use of the table.

## Left as it is

| finding | why |
|---|---|
| Running out of memory, and which node lost a job's state, are read from an error's text (`jobs/out_of_memory.h`, `exchange/courier.h`) | Each should be a code or a field. Each is parsed in one function, and a wrong reading costs a restart and no answer. It is the first thing to change |
| `driver/piece_worker.h` runs in the worker, and is all that ties `driver` to `codegen` | the differential tests need it without the sandbox |
| *view*, *cell* and *shelf* each mean two or three things | they are in different halves of the system; the [glossary](../docs/glossary.md) tells the first two apart |
| `--found` left in a service's command line can start a second history | it is no default, the config file refuses it, and it also takes a lost disk, a reboot and no seed in reach |
| job code can learn whether a path exists, and its size | imports need `stat`, and hiding paths takes a mount namespace, which many hosts forbid to ordinary users |
| the sign and payload of a NaN are not part of an answer | they depend on the order of operands in the machine code, CPython's included |

## Docs

The limits and thresholds in the pages were compared with the constants in the code, and agreed. What a newcomer lacked was a way in: about
50 coined words had no one place. There is now a glossary. Settings stood in six tables, some twice and two not at all.
They have one page, and tests keep it, the links, the named source files and the journal's index true.
