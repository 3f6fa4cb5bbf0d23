# hang-478: Beside a stopped partition, another never passed a long aborted transaction

**Found by** an independent tester (a model).

**Cause.** A stop makes the reader connect anew every 10 s. Aborted records give no event, so the way through them began again each time.

**Fix.** That waits while records arrive and some partition has given nothing yet.

**Test.** `test_a_stopped_partition_lets_another_pass_a_long_aborted_transaction`.

**Cost.** The stopped partition is not tried again meanwhile.
