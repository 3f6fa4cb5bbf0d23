# A change to a record's own container was lost

**The problem.** `max([last, own], key=len).update(d)` changes either the loop's dict or one that the record has made. The statement depends on `last`, so it was cut out
for the driver, which was handed a copy of `own`. The piece then read its own, unchanged `own`, and the answer was wrong. `random_merges.py` found it at seed 1025, one in 400.

**A wrong guess.** It looked like a fault of the new unrolling of merges, since it went away with `merged_items` off. That only changed the plan: it stayed with `specialising` off,
and a shorter job showed it in a build from before that work.

**The cause.** The taint pins an object that cut-out code changes, but only if the changing instruction takes it from a register of the piece. Here it came through a list that the
cut-out code had made. The check on handing objects over looked only at those that the driver *keeps*.

**The fix.** That check now also covers objects that the region *changes*, by whatever path. Pinning more in the taint itself was not tried: it does not know whether the piece still holds
the object, so it would pin some needlessly. The test is in `test_own_containers.py`, and no recorded plan in `cases/` changed.
