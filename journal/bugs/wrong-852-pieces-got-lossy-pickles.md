# wrong-852: A split loop got values whose pickles lose state

**Found by** an independent tester (a model). Release 0.4 has it too.

**How it showed.** A `CDay` with a calendar of Sunday to Thursday went by Monday to Friday in the pieces. An attribute that was set on a series was lost, a masked array without a mask got one, and a kept big-endian array came back native.

**Cause.** Between the driver and the pieces, these were left to their own `__reduce__`. Only the way to and from the client had recipes for them.

**Fix.** `loses_state` keeps such a loop in the driver. It covers the losses that the client's recipes know of, so it is a list, and proves nothing of other kinds.
To share those recipes was not tried: they travel with the Python client's jobs, and pieces also serve other clients.

**Tests.** `test_a_loop_sees_what_a_values_pickle_would_lose` and `test_a_kept_array_keeps_its_byte_order`.

**Cost.** Those loops are sequential. Not timed.
