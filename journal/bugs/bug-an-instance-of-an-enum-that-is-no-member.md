# An instance of an enum that is no member became a member

**Found by** the audit of [rewrites](../../docs/internals/rewrites.md), asking what an enum's `_missing_` may return.

**How it showed.** An object made with `object.__new__(Code)`, as some `_missing_` methods make them, had in pieces the name of the member with its value.

**Cause.** An instance of an enum travels as its value, and is looked up again by that.

**Fix.** Only a member travels. A loop that meets another instance runs in the driver.

**Tests.** `near/attributes.txt`.

**Cost.** One lookup for each instance that is sent.
