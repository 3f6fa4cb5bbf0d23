# loss-2255: Giving up did not read damaged replicas until an upgrade was finished

**Found by** an independent tester (a model), in the fixes of loss-1920 and loss-1921 before their release.

**How it showed.** On a cluster of 0.6 whose nodes all ran the new build, it deleted 23 of 30 writes from after the loss.

**Cause.** The call that reads them waited for the new protocol, and no answer passed for no remains.

**Fix.** It only reads, so it goes by the holder's own build. A range with files on a node of 0.6 is left as it is, unless the operator adds `--discard-older`.

**Test.** Checked by hand against release 0.6, which the repository's tests do not have. `test_what_a_node_takes_after_its_files_are_destroyed_is_kept` covers the reading.
