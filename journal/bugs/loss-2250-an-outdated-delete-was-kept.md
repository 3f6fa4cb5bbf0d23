# loss-2250: Giving up kept a delete that a lost load had undone

**Found by** an independent tester (a model), in the fixes of loss-1920 and loss-1921 before their release.

**How it showed.** 600 keys were deleted, loaded again and backed up, and then their disks were lost. `refill` put back 100.

**Cause.** A lost chunk dropped the earlier records within its bounds, but I had kept the deletes there, so that no older record could come back. They are no surer than the records.

**Fix.** Both are dropped, and counted. The key is then as the backup has it, like any other whose last change is lost.

**Test.** `KeptWrites.ADeleteThatALostLoadMayHaveUndoneIsNotKept`.
