# Cancelling by destroying the frame

The store hedges, times out and abandons work all the time, and the simulator must stop a node
between any two steps. So cancellation had to be cheap and impossible to forget. The options were
only reasoned about; one was built.

| option | why not, or why |
|---|---|
| Asio's `awaitable` everywhere | Asio in every header, and the simulator would need an executor of its own. Cancellation is a request that each operation must honour |
| stop tokens | every loop and call must pass and check one, and a crashed node would go on running until it did |
| destroy the frame | chosen: a crash is `program.reset()`, and a timeout is leaving a scope |

A suspended coroutine is known only through an intrusive list node in its own frame, which unlinks
itself. That replaced the first idea, a weak reference checked at each resumption, and needs no
allocation. Waking only queues, so one spawned task runs at a time. That leaves one hard case, a task
that destroys its own group: it is destroyed at its next suspension.

The price is that nothing outside the thread may point into a frame. Disk operations and offloaded
functions own their arguments, and a `Stream` owns its read buffer, which costs one copy of each
incoming byte.

The simulator leaves dead processes in memory, inert, so that late events need no care. It therefore
cannot catch a dangling `Env&`, though it does catch a dangling program.

**Bursts of cancels** (a tester's lead) showed nothing. Forty threads submitted 600 endless, spilling and short jobs to three nodes, and cancelled each within half a second, by its handle or its id.
589 were cancelled and 11 had their right answer. No cancel took over 0.3 s, and 3 s later no job or spill file was left.
