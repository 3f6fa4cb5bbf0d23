# Large parameters, results and saves

**Problem.** A parameter of 200,000 ids should add 0.1 s, and added seconds. A save should be as fast as a load.

The figures are `bench/in_and_out.py --records 1e6 --set workers=2`, in seconds of processor time for the client and for the cluster, without each first run. The machine had three to six runnable threads for each core, which about doubles them.
The builds did not take turns.

| 200,000 of | client before | after | cluster before | after |
|---|--:|--:|--:|--:|
| ints in a set | 0.53 | 0.24, 0.35 | 2.16 | 0.55, 0.55 |
| ints in a list | 0.41 | 0.27, 0.31 | 1.24 | 0.48, 0.40 |
| floats in a dict | 0.85 | 0.49, 0.52 | 2.26 | 0.63, 0.54 |
| texts in a set | 0.75 | 0.82, 0.79 | 2.63 | 1.03, 0.74 |

**Cause.** Values travel as source. Two thirds of the driver's time was CPython's parser and compiler, and most of the client's was a call of the writer for each item.

| option | |
|---|---|
| `marshal` or an array, in base64 | only reasoned about. It is quicker for floats, but the client's checks search the text for names, and would find them in such noise |
| a binary part of the request | only reasoned about. The best design for the last factor, but both sides would still describe the value |
| **JSON in one string, for 256 or more plain items** | built. The strings are also kept as source, for those checks alone |

**The aim is missed.** What is left is flat: JSON, describing the value on both sides (a set is sorted for that), and making the round's arguments. Tuples inside a list are still written one by one.

**Saves were only measured.** A load took 5.4 to 5.7 s of the cluster's time, a save of three columns 6.1 to 7.8, and a save of whole records under another key **47 to 50**.
In a profile of that, half was the driver making a dict of each record and fetching its columns by key, which it does once to learn the types and once to send them. Nodes do not yet write their own rows.
Returning a million tuples took 0.4 s in the client and 0.9 in the cluster, and as many dicts 0.5 and 2.8.

## Arrays, and no description

| 200,000 of | client before | after | cluster before | after |
|---|--:|--:|--:|--:|
| ints in a set | 0.30-0.32 | 0.13-0.18 | 0.48-0.54 | 0.34-0.44 |
| ints in a list | 0.24-0.32 | 0.11-0.16 | 0.36-0.48 | 0.28-0.38 |
| floats in a dict | 0.59-0.62 | 0.31-0.35 | 0.69 | 0.39-0.44 |
| texts in a set | 0.97-1.02 | 0.63-0.79 | 0.88-0.99 | 0.54-0.76 |

These are three or more runs each, with one node of four workers on a machine with two runnable threads for each core. Long lists of numbers now travel as arrays in hex, in which no name can seem to stand. A set's slots are one int. A parameter that is only atoms
is counted and not described, since it is written out and nothing computes it again.

**The aim is still missed.** For the set, the driver takes about 0.2 s, of which evaluating the source is a quarter, narrowing the scan a fifth and lowering a seventh; each worker takes 0.03 and the node 0.1. Every pass over 200,000 scattered
objects costs 10 to 40 ms, and there are about fifteen. Only a parameter that stays a flat array from the client to the workers would remove them.
