# hang-920: A purge and a repair did not end after several faults (open, not reproduced)

**Found by** an independent tester (a model), once, on a very busy machine. It was not tried on 0.4.

**How it showed.** Four nodes with `cell_size=3` and `direct_nodes=0` had two tables of 3,000 ranges. After pauses and a power cut of all, one node started with its segments hidden for 7 s.
For the 260 s until the run ended, the trim epoch stayed 0, 40 ranges were short of copies, and purges waited for "every holder to save the earlier writes". Ranges were parked 12,120 times and never unparked, and 31,950 actions of the balancer failed. Every read that was answered was right.

**Cause.** Not known, and not traced.

**Tried.** A shorter run recovered after about 70 s. With those cells and no fault a purge took 49 s, so it may only have been slow. With the default cells the trim epoch kept moving.

**Test.** None, as no script shows it again.
