# test-658: A backup's layer was counted as saved before its files were put

**Found by** a run of all cluster tests on a busy machine.

**How it showed.** In `test_a_paused_backup_is_taken_over_and_does_no_harm_when_it_wakes`, the backup that took over seemed to send four ranges of eight, where two were missing.
With 24 runs at once on four cores, 3 of 48 failed so, on a build from before the fix of loss-620, which had been suspected.

**Cause.** A node counted the probe `backup.layer_saved` before it put the layer's last files. The test waits for that probe and then notes the bytes sent so far,
so the paused backup's last two layers could be charged to the next backup. Backups themselves were right.

**Fix.** The probe is counted after the puts. Then 96 of 96 such runs passed, with 77 to 81 KB charged to the second backup, where it had been 77 to 156 KB. It costs nothing.

**Test.** The same test, with its limit unchanged. It now also asserts that layers whose puts are held are not counted, which fails without the fix.
