# hang-1502: Two members of an enum as constant keys crashed the driver

**Found by** an independent tester (a model). Release 0.5 has it.

**How it showed.** `counts[Level.LOW] += 1` beside `counts[Level.HIGH] += 1`, or a loop over the enum inside the loop over the table, ended in a segmentation fault.

**Cause.** The prover asked whether two constant keys are equal without giving the program's classes, which were an optional argument. For two objects that indexed an empty table. For a member of an
`IntEnum` beside its plain value it said "different", which would have let two updates of one slot fold apart.

**Fix.** The prover gives the classes. It takes an object that has special methods to equal anything, and a member that indexes a list to meet any index. The comparison checks that it has the class.
Its other callers without classes compare only columns or plain keys.

**Tests.** `tests/differential/team_code.txt`: "members of an enum as constant keys" and "a member of an enum is its value's key".

**Cost.** None.
