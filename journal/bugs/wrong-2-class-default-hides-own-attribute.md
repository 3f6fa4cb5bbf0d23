# A class's default hid an object's own attribute

**Found by** an independent tester (a model), reading the code.

**How it showed.** A policy whose `limit` the client had set gave 365 alerts for 4,177. A subclass's override was lost behind `map(rules.get, ...)`,
and a named tuple lost its own attributes.

**Cause.** A member that is no literal was read from the class unless the job's *source* had an assignment to that name. The flow of classes did not
follow a dict's bound `get`, or a function kept in an attribute called `get`, and a rebuilt subclass then inherited the literal that it overrides. A
named tuple, `Counter` or `OrderedDict` was copied as its items alone.

**Fix.** The lowering goes through the attributes of every instance that the loop has, holds or makes, and leaves a hidden member to the driver. The
flow follows both kinds of call. As a second line, a rebuilt class hides an inherited constant that it overrides, so any path that the flow still
misses stops. Containers with attributes of their own, and named tuples with an `__init__`, are not sent. Defaults are read from the live constructor,
and `_replace` is modelled only if it and `_make` are the generated ones.

**Test.** `tests/differential/language/near/attributes.txt`.

**Cost.** A loop that reads a hidden member runs in the driver. No job of the fixed mix or the wide set is affected
([measured](wrong-6-lazy-iterators-read-ahead.md)).
