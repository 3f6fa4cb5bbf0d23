# Purity, escape and use were judged by names

**Found by** an independent tester (a model), reading the code.

**How it showed.** An impure cached function lost its cache. State that a stored callback read was dropped. A helper given as a parameter returned no
list. A job's change to `calendar.mdays` was lost.

**Cause.** Any imported name and any outer parameter counted as fixed. A lambda given to anything called `sort` or `update` was taken to have run at
once. A helper's result was followed only to the calls that name it. Only five modules' classes were watched for changes.

**Fix.** Purity goes by the live objects behind the free names. A variable whose cell has another holder is kept, whatever the source suggests. A
function hands back an unbuilt list or a held collection only if the running call is one that names it. The tables, classes and defaults of 14 modules that
pieces use are watched, and a change keeps loops in the driver.

**Test.** `tests/differential/language/near/names.txt`, and `test_a_change_to_a_table_of_the_library_keeps_loops_in_the_driver`.

**Cost.** Each lowering goes through those tables' few thousand entries. No job of the fixed mix or the wide set is affected
([measured](wrong-6-lazy-iterators-read-ahead.md)).
