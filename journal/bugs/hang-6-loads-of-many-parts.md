# A load of many parts froze every node, or used up its mappings

Found by independent testers (models).

## How it showed

An unsorted load has a part for each page and range. Committing 50,000 of them froze every node for two minutes. At 65,000 a node had no mappings left, so
that other requests failed and it could abort.

## Causes and fixes

| cause | fix |
|---|---|
| each part searched all the node's files for its id, and each replica looked at all parts | an index, and parts are dealt to their replicas first |
| each staged part wrote a manifest that lists all the others | staging writes none, unless the node has none yet. A start takes back the parts that no manifest names |
| every file stayed mapped | beyond 8,192 files, one that nobody is reading gives up its mapping until its next read |
| a compaction took all of a range's parts at once, after comparing each with each | it takes at most 256 |

Unmapping alone was not enough. A job's views held every part, a compaction touched them, and 54,000 stayed mapped. So merges map their inputs for
themselves, and a range with over 8,192 parts answers `Overloaded`, which jobs wait out, until it has merged some.

`tests/system/test_many_parts.py` shows it.

## What is left

On a busy machine the commit of 50,000 parts now holds the event loop for 0.15 s, not two minutes. A job that started at once held it for 0.57 s more, as all parts went to a worker in one turn; they now go a message a turn.
That is still over the 50 ms that a turn may take, since an epoch is adopted in one turn. A replica would have to hold half an epoch unseen. The largest load that I ran had 80,000 parts on one node.

A later profile found no one place to mend. Of 0.13 s, about 55 ms go to adding the layers, and 20 to 25 ms each to finding the parts, dealing them out and noting their commit.
The first alone is over the limit, and spreading it over turns would put a half-adopted epoch in the way of splits, flushes and copies. That risk to answers was not taken for a pause of this length.

A third profile, on a very busy machine, had a longest turn of 0.16 s. About 27 ms of it were in `ChunkHolder::load_part` and 37 in `note_commit`, which look up each part's id in a map.
Other maps, or noting commits in slices, could save at most those, and leave 0.1 s. The leader's answer to `AskNeededParts` and `drop_parts` also take tens of milliseconds each
while the parts are only staged. So even a commit in slices would leave little to spare under 50 ms. Nothing was changed.

## Whole ranges in each turn

No replica need hold half an epoch: replicas already move on one by one when they catch up. So a delivery of over 4,096 parts is now dealt to its ranges in slices, and each turn gives a few ranges all of theirs.
The longest turn fell from 160 to 57 ms, in one profiled run of each. With a slice of one part, all simulated tests of ingest and balancing passed. The commit was not timed.

Test: `test_parts_that_are_adopted_over_several_turns_keep_their_place_among_writes`.

**It is still open.** The leader's answer to `AskNeededParts` takes 46 ms, the manifest 43, the check for vanished files 34 and the log's commit 30, and two can fall in one turn.
A delivery that also brings a new column or a purge is still applied at once.
