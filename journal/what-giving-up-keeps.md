# What giving up a range keeps

## The problem

0.6 kept the writes that nobody had vouched for, and emptied the rest. That [brought deleted records back and took acknowledged writes](bugs/loss-1920-giving-up-brought-records-back.md), and the step after it [undid newer ones](bugs/loss-1921-the-runbook-undid-newer-writes.md).
All three come from guessing when the loss was. No node knows: rot is found up to a day later.

## Keeping

The rule is now about each key. A record is kept if it can be read and nothing that is lost can be newer.

| source | why it is needed |
|---|---|
| every untrimmed chunk | a holder vouches for up to 10 s after its files are gone |
| the parts of untrimmed loads | the same. 0.6 dropped them, and what lay under them |
| a holder's sound layers above its damaged ones | it flushes what it takes meanwhile, and the log then trims it |

One holder is enough, as each has taken every write since the last copy died. The one with the most is used, so three are never in memory.

| option | verdict |
|---|---|
| have a holder look at its files before it vouches or syncs | a listing for each write, and it misses rot |
| promise only "after the loss was noticed" | a weaker promise |
| keep a damaged replica's layers in place, above an emptying | a replica's epoch would no longer say which side of the emptying it is on |
| **read them, and commit the records with the emptying** | chosen. The mechanism was there. It is bounded by one message and by 1/16 of a node's memory, and past that it asks for `--discard-older` |

A lost chunk's keys are known only by their bounds, so it drops every earlier record within them, [and every delete](bugs/loss-2250-an-outdated-delete-was-kept.md). The chunk was stored on living disks, so those records are from before a loss. Only a second loss can make one of them a write from after the first, and the command counts them.
A lost load is different, as it may commit after the loss. 0.6 kept what was written between its staging and its commit, which can be stale, and dropping that can take a later write. Nothing can tell, so the command stops and asks.

An update of a lost record cannot be kept, as the rest of the record is unknown. It is counted.

## Putting records back

| option | verdict |
|---|---|
| save at the give-up's snapshot, so that a conflict refuses it | that snapshot lasts two minutes, a restore takes longer, and one busy key refuses it for ever |
| a tag at that snapshot | a delete of an absent key leaves no trace under a tag |
| give the backup to `give-up-ranges`, as the base of its replay | exact, even for updates. But the range stays down until the restore ends, a whole range must fit in memory, and it is no help to whoever has given up already |
| keep the range closed to writes until it is refilled | the same outage, and a new state that somebody must end |
| **keep the deletes of those keys, and load only the untouched ones** | chosen |

Keeping deletes costs their room, so it needs an end. A clock would be a guess at how long a restore takes. A purge must erase deleted keys anyway, so it is the end, and `refill` then refuses and says why.

A record that expires [leaves a delete too](bugs/wrong-2252-refill-undid-a-write-that-had-expired.md). Two changes leave no trace of a record that is not there: a delete by prefix, and a save that replaces the table. The log takes their keys out of the unfilled set. An update that met no record is resolved before the look, so it does not count as a change.
That means asking for changed keys with all their columns. Pages of them had only the key's, and joining those of two ranges crashed the node. One range hid that, and the runbooks' test showed it in three runs of four.

## Rebuilding replicas from segments alone

If both manifests are damaged, the segments are kept but not used. I looked for a sound way to use them, and there is none in this format:

- A load's part names no epoch. Only the manifest says whether it committed, and where it lies among other writes.
- An idle time writes no file, so a missing layer, which may have had deletes, looks like none.
- Nothing says through which epoch the files are complete, or of which history they are.

Each would bring back deleted or older records. Writing those facts into every segment is a third manifest, and a part is written before they are known. The damage must hit both manifests on all three holders before it loses anything.
