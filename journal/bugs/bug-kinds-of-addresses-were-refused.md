# `ip_address(text).is_global` was refused from Python 3.12 on

Found by an independent tester (a model). Release 0.2 answered it, rightly for plain IPv4 and IPv6 addresses.

**Cause.** The client refused the words, since newer Pythons answer otherwise for an IPv4 address that is written as IPv6. The cluster has since learnt to answer as they do, and the rule had stayed.

**Fix.** The rule holds only for a release that takes just some of the six kinds from the IPv4 address, which the client finds out by asking its own library.

**Test.** `kinds_of_addresses` in versions.txt. `test_each_difference_is_refused` took only a refusal as right, against its own description; it now also takes the client's own answer, if the probe's whole outcome comes from the driver and from a loop too. Two second readers each asked for one of those halves. **Cost.** None.
