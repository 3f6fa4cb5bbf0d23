# `init --host` dropped the certificate's other hosts

**Found by** an independent tester (a model).

**How it showed.** After `init --host db4`, which the changelog advised for a new node, clients refused db1 to db3.

**Cause.** The new `node.pem` named only the hosts of that one command.

**Fix.** It keeps those of the `node.pem` that it replaces. To take a name off, delete that file first.

**Test.** `test_init_adds_hosts_to_those_that_the_certificate_has`. **Cost.** None.
