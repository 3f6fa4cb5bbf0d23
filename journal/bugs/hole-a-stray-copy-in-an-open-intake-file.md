# Light writes kept a stray copy of erased records in an intake file

Found by a model, in checking the docs. Release 0.4 promised that a stray copy "goes within `orphan_after`". A later change to the docs dropped that, and checking it showed that it had not held. With `orphan_after` at 3 s, a repeat that the log had forgotten left an idle cluster's intake files after 4.5 s.
Under five small writes a second it was still there after 25 s, on 0.4 too.

**Cause.** A file goes when all its chunks have, and the newest took new ones until it was full.

**Fix.** A file takes no more once one of its chunks has been dropped. So the copy goes with the first trim after `orphan_after`, which is what the docs now say. To go sooner, the file's other chunks would have to be copied.

**Test.** `test_a_forgotten_repeat_goes_while_writes_trickle_in`.

**Cost.** Under light writes, a new intake file after each trim. Not timed.
