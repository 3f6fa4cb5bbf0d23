# promise-1041: SIGHUP ends a node

Found by an independent tester (a model).

**How it showed.** A node that got SIGHUP, as from a tool that rotates logs, ended at once.

**Cause.** `io/real/reactor.cpp` takes over SIGTERM and SIGINT only, so SIGHUP has its default action.

**Fix.** Open, and none was tried.

**Test.** `test_a_node_outlives_a_hangup` in `tests/system/test_open_issues.py` is an expected failure.

**Under the same number,** and with no test: `init` for 2,000 hosts with names of 52 characters makes a certificate of 108 KB, which is over OpenSSL's limit. At 72 KB nodes work, but Prometheus cannot scrape them.
A node whose certificate has expired never joins, and no log says why.
