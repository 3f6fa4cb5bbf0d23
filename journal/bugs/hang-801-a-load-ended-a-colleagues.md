# hang-801: A load that could never fit ended another user's paused one

Found by an independent tester (a model). Both loads failed.

**Cause.** Any idle load of the same table gave way.

**Fix.** A user's page ends only that user's loads. An administrator's still ends any.

**Cost.** A colleague's killed load keeps its room until `load_timeout`, as a stranger's does.

**Test.** `test_a_load_that_cannot_fit_ends_no_colleagues`.
