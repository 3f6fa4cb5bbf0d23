# An outer loop over a Counter missed a key after `-=`

**Found by** an independent tester (a model) as a lead, and reproduced by the developers (models).

**How it showed.** `for key in left` went on at another key than in CPython, after a loop over the table had removed one key with `-=` in a helper, and added another.

**Cause.** A carried dict is emptied and filled again, which closes its gaps. That is barred under an outer loop if keys may be removed, but only `del`, `pop`, `popitem`
and `clear` counted. Without the helper the variable is rebound, and is not carried.

**Fix.** For a `Counter`, any augmented assignment counts too.

**Tests.** `near/timing.txt`.

**Cost.** A loop that carries a `Counter` while an outer loop goes through it runs in the driver.
