# Job code passed the guards by posing as an import, and could learn whether a path exists

Found by an independent tester (a model).

**Posing.** The guards excuse the library's own errands, and knew them by the names in a frame, which `exec` lets a job choose. Code that a job runs or makes a function of is now marked as the job's
at that moment, and no frame from there outwards is on an errand. Comparing a frame's globals with the real module's was rejected: a job can run code in those too.

**Paths.** Landlock refuses a file only once it has been found, and does not cover `stat`. So `ssl`, `zoneinfo` and `sys.path` all told a missing path from a forbidden one. Guarding each module would miss
the next C library. Now seccomp traps every call that takes a path, and a handler refuses alike all that lie outside the readable folders (`worker/path_screen.h`).

Test: `tests/system/test_posing.py`. Each path that a job's process opens costs a signal. A small job took 4.8 ms against 5.3 in release 0.1, and one that imports `email` 34 against 43, on a busy machine.

## What is left

- A job that installs an importer of its own, and hands it code, is inside a real import, and may read the clock. It can change any part of the import system, so the stack cannot tell. The tests of the
  kernel's walls use that way, and `tests/system/test_open_limits.py` has it as an expected failure.
- With `ctypes`, reached in that way, a job can make the handler's call itself. Only a mount namespace would hide paths from it, and many containers allow none. It was not tried.
- A deliberate change to state in C can still reach the same user's next job ([why](reusing-drivers.md)). That was not worked on.
