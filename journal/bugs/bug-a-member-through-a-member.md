# An enum's member that was read through a member was its value

**Found by** an independent tester (a model).

**How it showed.** `self == self.WEB` in an enum's method counted 0 for 1,119 in native code, and `return self.POS` gave 2.

**Cause.** A class's constants hold an enum's values under its members' names, to rebuild it. A plain read of an attribute falls back on those constants.

**Fix.** The lowering makes such a read the member itself. The inference refuses any that is left, so it goes to the driver.

**What failed.** Taking every name in `__members__` for a member was wrong for members that are called `name` or `value`, so the live members are asked. Looking it up in a dict,
like a member's other attributes, made the loop sequential.

**Tests.** `near/still_parallel.txt` and `near/attributes.txt`.

**Cost.** None: such loops stay parallel and native.
