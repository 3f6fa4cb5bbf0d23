# A newer Python got 3.11's answer

Found in the project's own documents, and shown by an independent tester (a model). From 3.12 on, a difference that was on no list gave 3.11's answer, and a `Source` was not searched.

[The list was turned round](newer-clients.md), so that a library name is refused unless it has been shown to agree, and [the cluster follows the client](newer-clients-at-run-time.md) where only the data
brings a difference out. `tests/client/test_agreement.py` and `versions.txt` test that on each version. All 177 jobs of the fixed mix and the wide set are answered from 3.11 and from 3.14.

**A second search.** Of 120 jobs that the developers (models) wrote from the releases' notes, 38 still differed on 3.14. The text of `Optional` and `Union`, and `strptime`'s check of an ISO week, are now matched.
Ten more uses are refused, such as `UserDict.get` with `__missing__`. So is a possessive count on a group, which later patch releases of 3.11 match otherwise too.
A `tee` of a `tee` changed within 3.12's patch releases. Refusing it as the job ran was built and taken out, as it also refused `pairwise` of a `tee`, on which all agree.

**Still open.** An accepted name can still be used in a way that differs, as in `type(Optional[int])` on 3.14, that `tee`, or catching the error of a misuse. No list can be shown to be whole.
Only running the client's own Python in the cluster would close this, and [that was tried](rebuild-and-compare.md#a-cluster-on-a-newer-python).
