# Segments that had just been copied into place counted as synced

Found by an independent tester (a model), by reading.

A start synced the log, the manifest, intake files and staged parts, but trusted the segments that the manifest names. A node syncs those before it names them, so `kill -9` was safe. But a folder that was copied
into place could lose them in a power cut, after `status` had counted them. A start now syncs them all.

**Test.** `AFolderThatWasJustCopiedIntoPlaceSurvivesAPowerCutOnceItIsOpen`. **Cost.** One sync for each segment at a start, side by side.
