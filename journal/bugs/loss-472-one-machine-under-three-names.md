# loss-472: One machine under three names started a second history

**Found by** a developer (a model), while loss-209 was fixed.

**How it showed.** In the simulator, three members of one machine had three host names. Put back after the log had moved to other machines, they elected a leader and acknowledged writes.

**Cause.** The log told machines apart by the hosts in their addresses.

**Fix.** Each message between members, and each testimony, names its sender's machine (`log/hosts.h`). Nothing is stored: members that have rebooted need an answer from every voter anyway, so old disks are covered too.

**Tests.** `SharedMachines.OneWithThreeNamesStartsNoSecondHistory` and `SharedMachines.OneWithThreeNamesAndNoOtherSurvivesAPowerCut`.

**Cost.** About 20 bytes in each such message. After a reboot, such a machine waits for its seeds, like one with a single name.
