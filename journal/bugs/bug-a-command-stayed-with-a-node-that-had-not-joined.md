# A command stayed with a node that could not open its data

Found by an independent tester (a model).

**How it showed.** One node of three waited for its volume. A `load`, `describe` or `can-stop` that began with it failed after 30 s, though the others served.

**Cause.** A command leaves a node whose probe fails, and the probe needed only the log, which such a node reaches.

**Fix.** The probe fails on a node that has not joined. **Test.** `test_a_command_leaves_a_node_that_cannot_open_its_data`, which fails without the fix. **Cost.** None.

**Left (promise-62).** `status` answers at once there, and says that the cluster is not serving. No fix was tried: it must also go on answering where no node has joined.
`test_such_a_node_does_not_say_that_its_cluster_is_not_serving` is an expected failure.

**After an outage.** A second tester showed that a command still stayed there once it had left as many times as it has addresses. The last node got all the time, since some requests need no commit log.
Always leaving would end such requests for ever while the log is down. So the last node is now left only when another one, asked in turn every 2 s, passes the same probe.
`test_a_command_leaves_such_a_node_after_an_outage_of_the_others` failed before. It costs one more probe every 2 s, only while a command waits on a node that fails its own.
