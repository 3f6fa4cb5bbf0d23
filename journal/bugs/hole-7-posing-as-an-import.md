# Job code passed the guards by posing as an import, and could learn whether a path exists

Found by an independent tester (a model).

**Posing.** The guards excuse the library's own errands, and knew them by the names in a frame, which `exec` lets a job choose. Code that a job runs or makes a function of is now marked as the job's
at that moment, and no frame from there outwards is on an errand. Comparing a frame's globals with the real module's was rejected: a job can run code in those too.

**Paths.** Landlock refuses a file only once it has been found, and does not cover `stat`. So `ssl`, `zoneinfo` and `sys.path` all told a missing path from a forbidden one. Guarding each module would miss
the next C library. Now seccomp traps every call that takes a path, and a handler refuses alike all that lie outside the readable folders (`worker/path_screen.h`).

Test: `tests/system/test_posing.py`. Each path that a job's process opens costs a signal. A small job took 4.8 ms against 5.3 in release 0.1, and one that imports `email` 34 against 43, on a busy machine.

## An importer of the job's own

A job could hand its code to a real import, and the stack cannot tell, as the job can change any part of the import system. Code that an import runs now counts as the library's only if it
equals a frozen module, or the file that it names, read again in C++ (`driver/guard/library_code.h`).

A job can also do without code, by joining functions of C, as in `map(float, iter(time.time, None))`. So an import no longer excuses the clock or `ctypes`, and gets zeros for random bytes. Refusing those
too broke `concurrent.futures.process` and `crypt`. All 621 modules of the library that were tried import as before. Returning such an iterator was an easier way still, as no frame of the job
was on the stack when it was read. While a job runs, such calls are now the job's.

The tests of the kernel's walls had used that way in. They now set `guard_jobs=false`.

## Changes that reached the same user's next job

Codecs' error handlers, `sys.set...`, a built-in class's dict, a renamed key, a held lock, an abstract class's cache and the state of `random` all did. The check
[between jobs](../reusing-drivers.md) now covers keys, built-in classes and the few objects whose state is in C. Functions that set state in C end the driver, and the caches are emptied.
A fresh process for each job would need no list, but a small job then takes 23 ms in place of 4. Test: `ExecutorTest` in `tests/worker`.

That figure was seen by accident: the client's support module had come to import `array`, so no driver was ever used again. It is now preloaded, and `test_the_client_s_plain_jobs_share_a_driver` watches that.

**Cost**, against release 0.2 on a busy machine: a small job takes 4.3 ms against 4.0, and one that imports `email` 47 against 46.

**The limit.** All this runs in the job's own process. CPython does not check bytecode, so a job that crafts some can run machine code, and then read the clock or learn whether a path exists. Only a mount
namespace would hide paths, and many containers allow none.
