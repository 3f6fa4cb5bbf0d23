# A load's only files were deleted (loss-70), and one that came back was not read (hang-71)

Found by independent testers (models).

## How it showed

A small write, a load and a split were acknowledged. The upper range saved the load's part as a layer. The lower one had the write in memory, so it had
to take the part again after a crash. All nodes started while their segments were unreadable, saved a manifest, and started again on readable files.
The lower range never got the part, and once the upper one was compacted all three nodes removed it.

In hang-71 the parts were absent at a start and were put back. Nothing listed the folder again.

## Cause

That a file is a part was known only from `Manifest::staged`, and each save wrote that list from the parts that were *open*. One that could not be opened
fell off it. The next start saw a file that a layer names, and took it for a plain segment. Unreadable files had a list of their own (`spared_`), beside the one for damaged parts (`doubted_`),
and a file left it as soon as anything opened it.

## Options

| option | result |
|---|---|
| at a start, take every readable part for staged, even if a layer names it | passes the testers' script. It leaves the other rows of the audit below, and keeps every loaded layer staged, and counted twice against quotas, for a minute |
| look for a part's file when the log asks for it | written, and taken out before it was run. Files that come back and that nobody asks for would stay until the next start, and the simulator had shown that leak on the old code |
| **one rule: only the log ends a part, and a start removes nothing** | chosen |

A start takes every file that is a part, or cannot be read and may be one, for a part: staged if it opens, and otherwise doubted. Those that are layers were committed, so they go at the log's first answer, a second later.
The check every 10 s treats files that have appeared in the same way. `spared_`, `peek` and two saves that only served the old list are gone. No format changed.

## The audit

Every call that removes a data file was read against the rule "no file goes while any range lacks what it holds". Each row has a test in `tests/ingest/last_copy_test.cpp` that failed before its fix.

| place | how it broke the rule | now |
|---|---|---|
| the list of parts | above | above |
| a start, for files that no manifest names | removed a part that was cut short, as by a copy in progress, and all newer segments after a start on an older manifest | they are remnants |
| `manifest-unread` | went at the first save if no segment had been found | stays until the node lacks nothing |
| a damaged replica that spans ranges | went when its *first* range had a copy | stays until all have |
| a damaged replica of a table that was never trimmed | went as soon as an empty one was made, which might never get its chunks | stays until that has caught up |
| an intake file that is cut short or has a bad header | went within a second if no other chunk was in it, and was never read again | stays, and is read again, until all earlier writes are trimmed |

These were found sound: trimmed and orphaned chunks (the log decides), replicas of moved ranges and dropped tables, a merge's inputs, and a failed write's output.

**Wrong guesses.** Listing every unnamed file among the manifest's `strays` would have marked a sound replica as damaged once it took such a part, so they are kept in memory only; any start finds them again.
Keeping a damaged replica until its heir catches up would deadlock when the damage is in a part, since the sound copy needs the same file name. That case is exempt: the log still lists the part, and other holders keep it.

**Left.** A manifest that fails its checksum is overwritten by the next save, as is one that is put back under a running node. Its segments stay, but nothing rebuilds replicas from segments alone.

## The simulator

It had failed reads only at random, and five retries hid them. The fault `hide segments` waits for a load, splits, waits until a node has saved the load for some ranges only, and starts all nodes on absent or unreadable segments.
About 30 of 380 seeds reach that state. On the old code 16 of the 380 failed, all by keeping parts or files for ever; none lost a record, so the loss itself is shown only by the directed tests.
A load that is still open then is rightly refused as lost, which the loader now accepts if, and only if, that fault struck meanwhile.

A campaign of further seeds then found a leak in about one of 700: reading a torn intake file again brought back parked chunks that had been released, and nothing asked the log about them any more.
Parked chunks in a file that returned after a start had always leaked so. Both now go to the holder as parts do.

## Cost

None on the path of a write or a read. A node lists `segments/` once more every 10 s. A start opens each file once, where it opened unnamed and unreadable ones two or three times.
Leftovers of a crash keep their room longer: whole files for 10 s after the node has caught up, and half-written ones for `orphan_after`.
