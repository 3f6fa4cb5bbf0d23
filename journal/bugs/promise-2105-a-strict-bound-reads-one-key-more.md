# promise-2105: A strict bound reads one leading key more

**Open.** Found by an independent tester (a model).

**How it shows.** The keys from account 50 on were given up. At an earlier tag, a job with `t.account <= 49` answers, and one with `t.account < 50` gets `SnapshotExpired`.

**Cause.** Narrowing treats `<` as `<=`, and `>` as `>=`.

**Not yet tried.** For the leading key, end a strict upper bound at the key itself, and begin a strict lower one after its prefix.

**Test.** `test_a_strict_bound_leaves_out_its_own_key`, an expected failure.
