# hole-1022: A stream's password outlived it in the commit log's file

**Found by** an independent tester (a model). 0.5 has it.

**Cause.** The file keeps old entries and an old state until the next snapshot, which an idle cluster may not take for days. A former member keeps its file for ever.

**Fix.** The state has the last epoch at which properties came into the log or left a stream: by a removal, a change, a dropped table, or a command that was refused. Each node has its file written anew past that epoch, by the purge's means, and removes a damaged copy.
A member reads the epoch in its own state. A former member asks for it, and so does each node once as it starts.

| other way | why not |
|---|---|
| a path on each node | breaks `--properties`, and moves the work to the operator |
| encrypt it under the cluster's secret | that secret is on the same machines, and outlives the stream |
| a purge of no table | it would take nodes in maintenance out, and wait for every range |

**Tests.** The two that begin `test_a_password_leaves` in `test_stream_secrets.py`, and `ThePropertiesOfARefusedStreamAreSecretsToo`.

**Cost.** A snapshot of the log for each such command. A former member asks the leader twice a second. Once any password has been in the log, a node that has fellow voters removes its `commit-log-damaged` as soon as the log has done without it.
