# A founder that was stopped at once could never create its cluster

Found by CI, where `test_clients_check_the_name_in_a_certificate` failed once. No release had it: it came with the record that spends `--found`.

**How it showed.** A node was stopped 70 ms after its first start. At the next one `--found` was ignored, and it waited for a cluster that did not exist.

**Cause.** The record is made before the log, so that no crash can leave a cluster without one. A stop between the two ended the process at once.

**Fix.** A node takes over the stop signals before it makes the record, and a founder that gets one first finishes, for up to 5 s.
**Test.** `test_a_founder_that_is_stopped_at_once_has_created_its_cluster`, which signals as soon as the record exists. **Cost.** That wait, in a first start only.

**What failed.** The first fix took over the signals only once the node ran, a few milliseconds after the record, and the test failed with it too. For a while the test waited for the handler
instead. That hid the gap, so the test is back as it was.

**Left (promise-60).** A kill or a power cut in that moment still spends `--found`. Nothing has been stored by then, and new credentials mend it. The other order would let an emptied folder found a second history. It was [ended later](promise-60-a-founding-can-be-resumed.md).
