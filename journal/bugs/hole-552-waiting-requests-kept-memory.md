# hole-552: A user's waiting requests kept all the memory for requests

Found by an independent tester (a model). A user waited for a job with requests that had bodies, and everybody's large writes and scans failed.

**Cause.** A body was held until its response, and only clients for which the node was waiting could be disconnected.

**Fix.** The body of a `GET` is dropped once it has been read. Any other request, such as a purge that waits for a job, gives way to another user's once it has held its memory for long.
The time grows with the bytes, or small requests could keep a large write from ever finishing.

**Cost.** While memory is short, a slow request can be disconnected for another user's, and must be sent again.

**Test.** `test_requests_that_wait_give_up_their_memory`. With the eviction undone, both cases with a purge fail at the write.
