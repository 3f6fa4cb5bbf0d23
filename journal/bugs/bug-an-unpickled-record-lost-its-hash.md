# An unpickled record could not be hashed

**Found by** an independent tester (a model), who reviewed the fix for wrong-48.

**How it showed.** In a job, `pickle.loads(pickle.dumps(t))` raised `TypeError` as a member of a set, where a scanned record does not. Under `except TypeError` the counts were wrong.

**Cause.** A record's pickle held its fields, and not the names of its key's columns, by which it hashes.

**Fix.** The pickle holds both, and so does that of an unpickled or copied record.

**Test.** `test_a_record_keeps_its_hash_through_pickles_and_their_copies`, in `tests/client/test_record_uses.py`.
