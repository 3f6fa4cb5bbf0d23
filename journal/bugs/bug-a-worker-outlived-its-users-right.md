# A worker outlived its user's right

**Problem.** A delta goes on growing in whoever has mapped it, and a worker is reset only when another user needs it. So after a user lost the right to a table,
the worker of their last piece stayed for up to `worker_idle_time`, five minutes, with that table's new records arriving in its memory. The
[threat model](../../docs/operations/security.md#between-users) lets that user's machine code run on in it.

[One table for each worker](../many-users.md) had closed the direct way out, since the worker gets no further piece. Side channels were left: processor time, and the file offsets of
descriptors that two of a job's workers were both sent. A worker with a page file also serves all of its job's tables, with one table's shelf. This was found by reading. No leak was tried.

| option | |
|---|---|
| stop idle workers with a signal | they must run again to unmap deleted files, and each piece would pay for two more calls |
| reset every idle worker | loses a regular user's warm worker, and a process from before the second user has no checkpoint |
| make a new delta at each change of rights | every replica pays, for a change that seldom concerns it |
| **end an idle worker whose last user may no longer read a table that it was given** | chosen |

The pool asks twice a second while it has idle workers, which is within the second that a change of rights takes. A busy worker already ends, or becomes idle, as its job is cancelled.
A node whose view lacks a new grant ends a good worker, which costs one fork.

**Limit.** A node that has not heard of the change keeps the worker until it does.

**Test.** `test_an_idle_worker_ends_when_its_user_loses_the_right`, for shared and unshared workers, a lowered right and a removed user. All four cases failed before.
