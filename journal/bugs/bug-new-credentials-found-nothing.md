# New credentials on the same machines founded no cluster

**Found by** an independent tester (a model), who followed the steps for restoring a backup. The fix for loss-10 had caused it.

**How it showed.** New credentials were installed over the old ones. `--found` was ignored, with the advice to make new credentials, and every node waited for a log.

**Cause.** The file `founded` spent `--found` for the folder, not for the credentials in it. And `init` on an old folder said "Made credentials" though it kept the secret.

**Fix.** The file's name has the cluster's id, which `replace-secret` keeps. `init` says when it has kept the secret.

**Test.** `test_new_credentials_installed_over_the_old_found_a_new_cluster`, in `tests/system/test_founding.py`.
