# An abandoned load was tried again until its timeout

**Found by** an independent tester (a model), who lost every copy of a staged page.

**Cause.** The refusal is `Unavailable`, which tells clients that another attempt may succeed. A page of such a load had the same fault, and so had the command line.
If an earlier commit had gone unanswered, the client ended with `OutcomeUnknown`, although an abandoned load can never commit.

| option | |
|---|---|
| another error code | programs catch `Unavailable` to start a load again, as the docs tell them to |
| the header `Chunkwise-Settled` | with `Unavailable`, clients of 0.3 take it to mean "begin this change anew" |
| a private code that the API shows as `Unavailable` | every caller between the log and the API would have to know it |
| **the route asks the log after such a refusal, and adds `Chunkwise-Final`** | one question, and only after a failure |

**Test.** `tests/system/test_abandoned_commits.py`, for the Python client. The command line's half has none.
