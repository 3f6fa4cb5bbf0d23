# Five small faults at the node's edges

Found by an independent tester (a model).

| what happened | cause | now |
|---|---|---|
| `HEAD` got 405 with a body, which a client that kept the connection read as its next response | nothing knew the method | it is routed as `GET`, and the connection leaves out the body of every response, errors included |
| `bearer` was told that its token was missing | a comparison of bytes | any case, and any number of spaces |
| with no descriptors left, a job blamed memory | a failed `socketpair` had the code of a process that was killed, so the job tried again and gave up as it does after kills | `Unavailable`, naming the limit. Clients retry that, so a short shortage costs only time |
| only a name's first address was dialled | | each next one is dialled when the last has failed, or after 250 ms. Trying them strictly in turn would leave a silent first address the whole timeout. Without TLS only those on loopback are tried |
| 22 metrics had no help text | they were made from a JSON object of numbers | a `Vital` has its help beside its value, and a test reads the help of every family |

A listener also goes on to a name's next address if the first is not this machine's, which has no test. It does not if the port is taken, since two nodes would then have one name.

**Tests.** `test_http.py`, `test_descriptors.py`, `test_addresses.py`, `test_monitoring.py`. Nothing was timed.

## A sixth, seen on the way

A test of founding failed once on a busy machine: the client said that the log's leader "has not answered", where the cluster was waiting for a seed. A node gives that reason 50 ms before the deadline, so the Python client tries once more.
That attempt can fail for lack of time alone, and its error replaced the real one. This cause was read from the code, and shown with a stopped clock. An attempt with under 0.1 s left now leaves an earlier node's reason standing.
