# promise-793: Jobs with an untouched package were refused at random

**Found by** an independent tester (a model).

**How it showed.** A pattern that Babel joins from a set "was changed in the client" in 2 of 24 starts. 0.4 answered.

**Cause.** The check of wrong-412 trusted what two fresh interpreters agreed on, and two often agree on a small set's order by chance.

**Fix.** Four must agree, and 24 if the client's value has the same characters in another order. The search ends at the first that differs. For a set of two, a false refusal is left about once in 16 million starts.

**Test.** `test_neither_a_sets_order_nor_its_filling_itself_is_a_change`.

**Cost.** The first refusal for a real change takes four imports of the package instead of two, or 24 for a mere reordering. This was not timed.
