# A leaked secret or token could not be replaced

Found by an independent tester (a model). The cluster's id was derived from its secret, and every data folder is labelled with that id, so nodes refused their data under a new secret.

`chunkwise replace-secret` writes a new secret with the old id beside it, in the one file that nodes already need. No stored data changes. Users' tokens are kept as digests under the secret,
so they all end too. That is wanted: whoever had the cluster's token could have made tokens for anybody.

Accepting two secrets for a while would allow a rolling restart. It was not built, as the leaked one would work meanwhile. So the cost is a full stop.

Test: `tests/system/test_replacing_the_secret.py`.
