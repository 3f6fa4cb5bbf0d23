# promise-2131: A caller's own timeout was swallowed

**Found by** an independent tester (a model).

**How it showed.** A handler of `signal.alarm` raised `TimeoutError` in a thread that waited for a save. The client suspected a sound node, sent the job again, and made the save after the caller's deadline.

**Cause.** A socket whose node is silent raises the same class, also without an `errno`.

**Fix.** Such an error is a node's only if the innermost frame of its traceback is in a package of sockets. Any other goes to the caller, as other classes always did. The time that has passed cannot tell them apart, since each byte from the node starts the socket's time again, and nor can the message, which the caller chooses.

**Test.** `test_the_callers_own_timeout_is_not_a_nodes` in `tests/python/test_failover.py`.
