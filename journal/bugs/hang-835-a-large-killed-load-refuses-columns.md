# hang-835: A very large killed load keeps out new columns

**Found by** a model, by reading the fix of [hang-803](hang-803-a-killed-load-refused-new-tables.md).

**How it showed.** On a node of 256 MiB, a load took all the room for parts and went idle. Of 80 tables with 1,000 long column names, the later ones were refused, with a message that names the loads.

**Cause.** Staged pages beyond a quarter of the memory count against new columns. Only another page or a purge ends an idle load before `load_timeout`.

**Fix.** Open, and none was tried. New tables and columns would have to ask the leader for room and wait, as pages do, which would widen [hang-804](hang-804-a-paused-load-is-abandoned-in-vain.md). Not counting the pages would let a node pass its memory.

**Test.** `test_a_large_killed_load_gives_way_to_new_tables` in `test_room_for_loads.py` is an expected failure.
