# A command gave up while all its nodes restarted

**Found by** an independent tester (a model), recording requests under faults.

**How it showed.** A restart of one second of a cluster of one ended a running `run` or `backup` with `Unavailable`, and a `--save-as` with `OutcomeUnknown`,
though commands are to keep trying for 30 seconds.

**Cause.** `ApiClient::persist` gave up once each node had refused a connection. That is meant for a command whose cluster is not up.

**Fix.** It does so only if no node has ever answered that command.

**Test.** `test_a_command_outlasts_a_restart_of_every_node`.

**Cost.** A command whose cluster stops for good under it fails after 30 seconds, not at once.
