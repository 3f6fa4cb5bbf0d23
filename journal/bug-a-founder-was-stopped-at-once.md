# A founder that was stopped at once could never create its cluster

Found by CI, where `test_clients_check_the_name_in_a_certificate` failed once. No release had it: it came with the record that spends `--found`.

**How it showed.** A node was stopped 70 ms after its first start. At the next one `--found` was ignored, and it waited for a cluster that did not exist.

**Cause.** The record is made before the log, so that no crash can leave a cluster without one. A stop between the two ended the process at once.

**Fix.** A founder that gets a stop signal first finishes, for up to 5 s. **Test.** `test_a_founder_that_is_stopped_at_once_has_created_its_cluster`. **Cost.** That wait, in a first start only.

**Left.** A kill or a power cut in that moment still spends `--found`, and so does a stop signal in the few milliseconds before the node handles signals. The test's first version sent its signal then,
and failed with the fix too; it now waits for the handler. Nothing has been stored by then, and new credentials mend it. The other order would let an emptied folder found a second history.
