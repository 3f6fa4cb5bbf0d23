# A newer Python got 3.11's answer

Found in the project's own documents, and shown by an independent tester (a model). From 3.12 on, a difference that was on no list gave 3.11's answer, and a `Source` was not searched.

[The list was turned round](newer-clients.md), so that a library name is refused unless it has been shown to agree, and [the cluster follows the client](newer-clients-at-run-time.md) where only the data
brings a difference out. `tests/client/test_agreement.py` and `versions.txt` test that on each version. All 177 jobs of the fixed mix and the wide set are answered from 3.11 and from 3.14.

**Still open.** An accepted name can still be used in a way that differs. Of 40 jobs that the developers (models) then wrote to find such uses, four did. Three are now refused, though two of them only where the
job catches the newer Python's error. The fourth is `str(Optional[int])` on 3.14: refusing `Optional` wherever an object is shown would refuse everyday jobs.
No list can be shown to be whole. Only running the client's own Python in the cluster would close this, and [that was tried](rebuild-and-compare.md#a-cluster-on-a-newer-python).
