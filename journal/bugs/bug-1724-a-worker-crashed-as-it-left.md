# bug-1724: A shared worker crashed as it left

**Found in** the kernel's log, which had hundreds of faults of `cw-worker` in a quarter of an hour of tests. Release 0.5 has it too.

**Cause.** A node lets a worker go by closing its pipe and having it killed. If the worker saw the pipe close first, it destroyed its segments, and those of its checkpoint are read-only. No job was affected.

**Fix.** A worker destroys nothing when it leaves.

**Test.** `test_a_worker_that_is_let_go_does_not_crash`.
