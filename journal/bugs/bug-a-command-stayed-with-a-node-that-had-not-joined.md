# A command stayed with a node that could not open its data

Found by an independent tester (a model).

**How it showed.** One node of three waited for its volume. A `load`, `describe` or `can-stop` that began with it failed after 30 s, though the others served.

**Cause.** A command leaves a node whose probe fails, and the probe needed only the log, which such a node reaches.

**Fix.** The probe fails on a node that has not joined. **Test.** `test_a_command_leaves_a_node_that_cannot_open_its_data`, which fails without the fix. **Cost.** None.

`status` said there that the cluster was not serving, which has [its own entry](promise-62-status-through-a-waiting-node.md).

**After an outage.** A second tester showed that a command still stayed there once it had left as many times as it has addresses. The last node got all the time, since some requests need no commit log.
Always leaving would end such requests for ever while the log is down. So the last node is now left only when another one, asked in turn every 2 s, passes the same probe.
`test_a_command_leaves_such_a_node_after_an_outage_of_the_others` failed before. It costs one more probe every 2 s, only while a command waits on a node that fails its own.
