# loss-630: The log still lost a write beside an emptied machine

**Found by** an independent tester (a model), who tried the fix of loss-471.

**How it showed.** Machines A and B had two seats each, and C one. C stopped, B was imaged, and a write was acknowledged. After a power cut A was empty and B on its image. The log served without the write if C had not been rebooted, or if the disks were from 0.4. That release waits.

**Cause.** Since promise-200's fix, A's two blank members counted as one loss. loss-471's fix made an exception for a machine that is seen to be behind, and saw neither of these.

**Fix.** 0.4's rule is back: without a sound majority, four of five members need their disks. The exception is gone, with the epoch that the landmark kept for it, so that file has 0.4's format again.

**Weighed, and not built.** Counting a sound machine as behind, and waiting on 0.4's landmarks, would mend these two forms alone. If B is imaged just as C stops, or C just as B stops, the three disks are what a plain power cut at that moment leaves. So any rule that goes on after such a power cut loses a write here.

**Tests.** `test_the_log_waits_if_one_machine_is_empty_and_another_was_put_back` now images B after C's stop, and both its cases failed before the fix. `SharedMachines.Wait*` has four forms in the simulator.
Those tests now end by bringing A's disk back, as B's newer one is no longer enough. Two C++ tests that expected three disks to suffice now ask for four.

**Cost.** The first half of promise-200 is open again: if a machine with two seats dies in a power cut, the log waits for `trust-disks`, as in 0.4.
