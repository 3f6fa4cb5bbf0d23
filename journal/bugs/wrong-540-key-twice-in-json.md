# wrong-540: A large dict had one key twice in JSON

**Found by** an independent tester (a model).

**How it showed.** With the keys None and `"null"`, a reader of `run --json` lost an entry in silence. A small dict was refused.

**Cause.** The check saw one part of 16,384 entries at a time.

**Fix.** The stream keeps a hash of each name. If the keys' type shows that only `null` can repeat, it keeps only that.

**Test.** `test_a_large_dict_has_no_key_twice_in_json` in `tests/system/test_result_names.py`; two cases fail without the fix.

**Cost.** Up to about 20 bytes of the driver's memory for each key, if keys are of mixed types, floats or objects. Two hashes of 64 bits may meet by chance, which refuses about 1 in 4,000 such results of 100 million keys. It was not timed.
