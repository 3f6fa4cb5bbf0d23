# loss-471: The log went on with one machine empty and another put back

**Found by** a developer (a model), as the cost of promise-200's fix.

**How it showed.** Machines A and B had two seats each, and C one. C stopped, and a write was acknowledged. After a power cut A was empty and B on an older image. The log served without the write, where 0.4 waited.

**Cause.** A's two blank members counted as one lost disk whatever the other disks held.

**Fix.** Each landmark also has an epoch that was committed a second or more before it was written. An election that counts two blank members as one disk fails if another machine lacks that epoch of any node.
A leader counts them so only if it was elected so, and only until most members are sound. Otherwise one that had been paused could go on without the comparison.

**What cannot be told.** If B's image is from within about two seconds of C's stop, all three disks are what a power cut at that time would have left, after which the log must go on. That is loss-14.

**Weighed, and not built.** Comparing the ends of the logs would stop the log after an ordinary power cut under load. Committing on all three machines would make every write wait for the slowest, and does nothing once C is down.

**Tests.** `test_the_log_waits_if_one_machine_is_empty_and_another_was_put_back`, `SharedMachines.WaitIfOneIsEmptyAndAnotherHasGoneBack`, and for the other side `SharedMachines.GoOnIfOneIsEmptyAfterAPowerCutUnderLoad`.

**Cost.** If one machine was down already, and a power cut then empties another, the log waits for `trust-disks`, as in 0.4. The landmark has format 3, and with five voters is written once more when the log falls idle.
At first smaller clusters made that write too. That gave the simulator other dice, with which `Sharing.ABurstThatFitsItsTimeoutIsNotRefused` met hang-343.

**Later.** This left other forms of the loss, and loss-630 replaced it with the rule of 0.4.
