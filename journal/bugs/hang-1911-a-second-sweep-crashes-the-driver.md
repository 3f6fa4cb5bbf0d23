# hang-1911: A second sweep over a large dict with busy keys crashes the driver

**Found by** an independent tester (a model), on 2.2 million records with a low `hold_above`.

**How it showed.** One loop summed floats by merchant, and a second added to the same dict. With about a dozen busy merchants, the job ended with `Internal: crashed (Segmentation fault)`.

**Cause.** An exact float sum peeks at the value that it starts from. The pass that totals the busy keys did so in the job's own dict, though its totals start from zero. That dict was a stand-in, so each peek was a fetch,
and after eight of them it chose to fill itself. The end of the pass then took it for a stand-in still.

**Fix.** The totals do not peek. No peek reads a variable that has a stand-in: it guesses zero, which the replay checks. And should anything else fill a collection during the pass that replaces it, the job starts again and holds nothing.

**Test.** `test_a_second_sweep_does_not_look_its_heavy_hitters_up` in `tests/differential/test_heavy_hitters.py`.
