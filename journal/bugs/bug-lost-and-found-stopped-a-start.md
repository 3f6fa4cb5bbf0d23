# A volume's `lost+found` kept a node from starting

Found by an independent tester (a model). Release 0.2 had it.

**How it showed.** With a fresh ext4 volume at `segments/` or `intake/`, a node that is not root waited for ever with "cannot list segments: Permission denied".

**Cause.** A listing goes into every subfolder, and only root may read that one.

**Fix.** It stays out of `lost+found`. **Test.** `RealEnvTest.AListingStaysOutOfAVolumesLostAndFound`. **Cost.** None.
