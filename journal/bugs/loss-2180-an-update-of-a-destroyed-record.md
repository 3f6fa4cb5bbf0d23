# loss-2180: An update of a record whose copies are all destroyed is acknowledged, and lost

**Found by** reading, during the fix of [loss-1920](loss-1920-giving-up-brought-records-back.md).

**How it shows.** All copies of a range are damaged while their nodes run. An update is acknowledged before a holder notices. Giving up counts it as left out, and `refill` puts back the record as the backup has it.

**Cause.** A holder vouches from memory. Unlike a put, an update cannot be kept by itself, as the rest of its record is unknown.

| option | verdict |
|---|---|
| a holder reads each record before it vouches for an update | every update would cost a block of each column, and the damage can still come between that and the commit |
| keep the update until `refill` | storage has no version that waits for a record. An update that meets none leaves nothing, and replicas agree only because of that |
| stop and ask for `--discard-older` | it saves nothing, and would stop every give-up of a table with updates in its last 20 s |

**Still open.** The first flush or read of that record finds the damage, so it takes a few seconds' updates.

**Test.** `test_an_update_after_the_files_are_destroyed_is_refused_or_kept` is expected to fail.
