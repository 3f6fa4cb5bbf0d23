# hang-804: A paused load can be abandoned in vain

**Found by** an independent tester (a model). It is what is left of [hang-801](hang-801-a-load-ended-a-colleagues.md) and [hang-802](hang-802-a-small-load-was-ended-for-nothing.md).

**How it shows.** A paused load is abandoned for another of its user's, or an administrator's. That one then proves too large, or must also end a larger load, which alone would have been enough. The paused load's commit fails, so nothing that was confirmed is lost.

**Cause.** The leader decides for one page at a time (`cluster/load_room.cpp`). It knows neither how many pages will follow, nor which loads will go idle later. Nothing tells a paused load from a killed one.

**Fix.** Open. Ending no load before `load_timeout` would keep a killed load's rerun waiting for that long.

**Test.** `test_a_small_idle_load_of_the_same_table_is_spared[100]` in `test_room_for_loads.py` is an expected failure, which depends on a race.
