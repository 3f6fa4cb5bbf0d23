# Saves by the nodes that have the rows

**Problem.** Every saved row went from its node to the driver, and back through the driver's node, which sorted, hashed and encoded all of them. The driver also kept 8 bytes for each key to find repeats, and read a column whole to learn whether it held None.
A row with an int among floats, a date, or a plain dataclass became objects first. So a save took as long on any number of nodes, and a new table began as one range.

## Options

| option | why it lost, or won |
|---|---|
| pieces write segments, as a kind of output | a worker is sandboxed and untrusted, so its node would have to check each segment. Retries and hedges would stage twice. Not built |
| owners stage the held rows in the order that they have | no shuffle, but every page then falls into every range, and repeated keys need a set of all keys in one place. Not built |
| **sort by the table's key first, and have each owner stage its stretch** | a page falls into one or two ranges, a repeat is next to its twin, and the stretches give the new table's cuts |

Conversions are a pass (`flat_result.cpp`), so the store only copies columns. If that pass stops, as at an int that no float equals, the driver reads the rows as before and gives the message.
The audit digest was already a sum over records, so each node adds up its own.

## Measured

On 4 million records and three nodes, at a load of about 100 on 32 cores, one run each: rolling features by account were saved in 12 s, windows on three keys in 9 s, and sessions in 2 s.
The nodes' own processes took 9 to 10 s of processor time for each of the first two, shuffles included, and the jobs' 7 and 12 s. At ccd09133 neither could be saved.

**The target was not measured:** 20 million records within `job_memory_bytes`, in twice DuckDB's time. The machine was never quiet enough. Nor was the save profiled. Three columns cost the nodes 1 µs a row, of which I guess that the audit's SHA-256 of each record is a large part.

## Not done

- A list of a table's own records, and rows of over 32 fields or tuples of over 12, still pass through the driver. The last two are boxed in scratch tables (`kMostItemsInColumns`).
- A save into a table that the job read still sends the driver's node 8 bytes for each key.
- Sessions in both a dict and a list stay in the cluster only if the dict is made with all of its fields. One that gains a field afterwards is partly parallel.
- It has run on three nodes of one machine, and has no simulated test of its own.
