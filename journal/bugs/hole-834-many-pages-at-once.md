# hole-834: Many pages at once take a node far past its memory

**Found by** a model, which saw a node of 256 MiB peak at 574 MiB while many pages of loads waited for room.

**How it showed.** Waiting is not the trigger: pages that are all let in at once are. One run each, on one node of 256 MiB:

| pages at once | parts of each | room at the start | peak, MiB |
|--:|--:|---|--:|
| 200 | 100 | none, so all wait | 175 |
| 64, of 6 MB | 100 | none | 235 |
| 40, of 4 MB | 100 | all | 191 |
| 200 | 100 | all | 346 |
| 300, of 12 KB | 1,000 | all | 1,336 |

**Cause,** by reading. `BulkLoader::stage` reserves memory for a page's records, but `store_page` makes a task for every part at once, each with a copy of the table's description.
The leader counts only pages that are staged, so all that ask together are told that there is room, and a page with short keys may not ask at all.

**Fix.** Open. Two ways were weighed, and neither was built. Charging the parts to the intake would hold up plain writes, as in [hang-800](hang-800-waiting-pages-held-up-others.md). A bound of their own lets pages for a range that is down hold up every other load, unless they give way.

**Tried, and failed.** `store_page` ran eight tasks for each page, which took its parts in turn, in place of a task for every part. That helped only in part, and was left out.

**Also, by reading.** A page that waits for a trim of the log keeps its request's memory, as `LoadRoom::waits` knows only of waits for other loads. That memory is counted, and a trim needs none of it, so large requests are only delayed. One try did not reach that wait.

**Test.** `test_many_pages_at_once_with_many_parts_stay_within_the_budget` in `test_room_for_loads.py` is an expected failure, which depends on a race.
