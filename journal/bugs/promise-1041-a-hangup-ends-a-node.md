# promise-1041: SIGHUP ends a node

Found by an independent tester (a model).

**How it showed.** A node that got SIGHUP, as from a tool that rotates logs, ended at once.

**Cause.** `io/real/reactor.cpp` takes over SIGTERM and SIGINT only, so SIGHUP has its default action.

**Fix.** SIGHUP makes a node read its certificates again, and `machine` passes it on. The new pair is first verified as a peer would verify it, so half a file or an expired one changes nothing.
At its start a node cannot keep an old one, so it runs with the expired one and says so: a stopped service could not be mended by a signal.

**Test.** `tests/system/test_certificates.py` replaces the expected failure, and covers the two below.

**Under the same number:** `init` for 2,000 hosts with names of 52 characters makes a certificate of 108 KB, which is over OpenSSL's limit. At 72 KB nodes work, but Prometheus cannot scrape them.
A node whose certificate has expired never joins, and no log says why. `init` now refuses over 60 KiB, and the node logs its certificate's end from 30 days before.

**promise-1040** was that every alert rule took the `max` of a metric, which is empty when no scrape succeeds. A rule on `absent` was added.
Debian's Prometheus then fired five of the nine rules as three nodes were killed in turn, with their waits cut to 2 s and the disk's threshold raised.
The rules for a lost range, a stopped stream, a failing disk and a certificate were not fired, and no test runs Prometheus.
