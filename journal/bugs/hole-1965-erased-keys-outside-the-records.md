# hole-1965: a purge left erased keys outside the records, and did not say so

**Found by** an independent tester (a model), who searched every file for an erased card number.

**How it showed.** After a purge with no note, the number was

1. in the audit files of three nodes, as a job's parameter;
2. in segments, manifests and the log, as the bound of a range that had merged during the purge;
3. in the log, as the bound of keys that had once been given up.

**Cause.** A purge did not touch the audit record, and looked for bounds only among the ranges that stood when it ended.

**Fix.** Every node takes the parameters out of the events of jobs from before the purge, in its files and in each line that it writes later, so a node that was away cannot hand them back. The purge waits for that.
The purge names the bounds that nodes have seen go since it began or still have in segments, those of given-up keys, and what is left in the audit record.

| considered | why not |
|---|---|
| take out only erased keys | nothing knows them by then, and a parameter may spell one in any way |
| keep a digest of the parameters | a card number is found from its digest by trying |
| take them out of any job that read the table | a user could hide what they asked of one table by also reading one of their own, and purging that. So all of a job's tables must have been purged |
| take out sources too | jobs on other tables share them. They are named |
| hold merges back during a purge | the log does not know when a purge ends, and a merge is what lets the next one remove the key |
| find former bounds in segments alone | built first. A compaction after the merge hid the key from that, while the log still had it |
| move a cut off an erased key | sound, but not built: split the range at its first record, move the empty part and merge it, all before the purge begins |

**Tests.** `tests/system/test_purge_remains.py`.

**Cost.** An administrator of a table can now remove the parameters of jobs on it from the record. Who ran what code, and when, stays, and so does the purge's own event.
Each purge, and each start of a node after one, reads the node's audit files once. Nothing is taken out until an upgrade from 0.6 is finished.
