# A new client's error on an old cluster said nothing of versions

Found by an independent tester (a model). On a cluster of 0.2, every write and change ended in "the API has no GET /v1/snapshot". The client now says that the cluster is older, and what to do.
It cannot go on without that request, as 0.2 would not make its changes only once.

Test: `test_a_cluster_that_lacks_a_request_is_called_older`. It costs nothing.
