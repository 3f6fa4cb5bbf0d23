# Comparing with a fresh library

**Problem.** The client refused a patched standard module only if it held a function of the analyst's, or a public constant that differed from
its source line. A private table, a default, `json._default_encoder.item_separator` or `numbers.Real.register(Decimal)` gave another answer, in
silence. The list named what was dangerous, so whatever it forgot was wrong.

## Options

| option | |
|---|---|
| Compare with the cluster's library | only reasoned about. Its private state differs from that of 3.12 to 3.14 |
| Take a picture when `chunkwise` is imported | only reasoned about. It misses earlier changes, and modules that are imported later |
| Run each module again in the client | only reasoned about. Its registrations would run twice, and C modules are shared |
| **Ask a fresh interpreter** | built |

`survey.py` describes one global, and runs on both sides. The fresh side also says which other globals it leads to: any name in a function's code
counts as a global of its module, and as a member of any module that it names. Names are followed and not whole modules, so a patch that
the job cannot reach refuses nothing. As the fresh side chooses the leads, a deleted global shows too.

A survey keeps the containers that it read. A later job takes their referents in one call of `gc.get_referents`, and compares identities.
So `1` replaced by `1.0` is seen, and no `__eq__` runs.

## What differs harmlessly

I packed the 600 unseen jobs, each after a local run, and the 126 of the wide set's tuning batch, with IPython, ipykernel, pandas, matplotlib,
scikit-learn and pytest loaded, on 3.11, 3.12 and 3.14. The first version refused about 20 of them, and now none is. Besides caches, the causes were:

- `total_ordering` renames the library's own functions, so a function is found by its code's name;
- `typing_extensions` patches two functions of `typing`, and Cython patches `inspect.isgenerator`;
- `tokenize` joins its patterns from a set, so they follow the hash seed;
- registrations and `copyreg`'s table depend on which modules are loaded. The fresh side imports the registered class's module and looks again.

Another package's patch now refuses a job that reaches it. Before, all such patches were trusted.

## What is still a list

No walk finds what C code keeps to itself. The Decimal context, `csv`'s settings and the limit on digits are sent. The locale, codecs and error
handlers are refused if the job's words point to them. Two entries say which Python code `datetime` and `zoneinfo` call from C.
`warnings`, `threading`, `importlib`, `linecache` and the tree of loggers are not compared, since every shell changes them.
[Views and aliases](views-and-aliases.md) says what became of `warnings`, loggers, the locale and codecs.

## Cost

The check alone, over those 726 jobs in one process, on 3.11 and one core of a busy machine:

| | median | 90% | 99% | worst |
|---|---|---|---|---|
| a job's first submit | 0.1 ms | 7 ms | 47 ms | 224 ms |
| again | 0.04 ms | 0.3 ms | 0.8 ms | 1.4 ms |

62 first submits took over 15 ms, as those do that reach something new and start an interpreter. On 3.14, whose modules lead
further, the 90% figures are 19 ms and 2 ms.

The whole wait on one node and 200 records, in three alternating runs, as the first submit and the median of 100 more:

| job | before | after |
|---|---|---|
| `len` | 26 to 57 ms; 4.3 to 5.0 ms | 27 to 54 ms; 3.1 to 4.5 ms |
| a Counter | 25 to 30 ms; 3.8 to 6.0 ms | 45 to 52 ms; 2.8 to 5.7 ms |
| `json`, `statistics` and `re` | 24 to 28 ms; 4.8 to 6.6 ms | 96 to 120 ms; 5.9 to 6.9 ms |

## Off the first job's wait

Most of that was starting the interpreter and importing, once for each job that reached something new. One interpreter now starts with the first job that needs it,
and stays. While it describes its side, the client describes its own, by following its own leads. The fresh side still chooses what is compared.

Packing a job for the first time, in ms on a busy machine. These figures are of a version that started the interpreter when the client connected. That was left out, so one job also waits for its start:

| job | before | after |
|---|--:|--:|
| a Counter | 42 | 16, 17 |
| `json`, `statistics` and `re` | 102 | 46, 50 |
| `Decimal` and `strptime`, after those | 69 | 24, 32 |

What is left is the describing itself, about 60 µs for each of up to 600 globals. Sending the job first and checking while it runs would hide that. It was only reasoned about:
a submitted job could then end, and be picked up, before it was refused. A cache on disk would have to know when the library's files had changed.
