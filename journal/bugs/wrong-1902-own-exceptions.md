# wrong-1902: A job's own exceptions lost arguments, updates and their identity

**Found by** an independent tester (a model).

**How it showed.** Under `except Own`, `counts[k].update(generator)` lost the items before the raise, and errors that come first in a statement were lost. `raise Own(*problems)` got one argument. `super().__init__(code, *details)` always gave six. An exception that was stored from an inner loop was another object at each turn. 0.5 was right.

**Cause.** Such a handler runs at its `raise`, and leaves no `kTry`. Five places asked whether an error could be caught, in three ways, and all counted only `kTry`. `Arguments` had a list of positions yet to be spread, which a caller could ignore. Branches and second uses were looked for in the source, though the lowering makes its own.

**Fix.** `may_be_caught` is the one answer, and counts those handlers. Unspread arguments are no longer an `Arguments`; `suppress(*x)` had ignored them too. A part of an exception is assigned only at the emitter's depth at which it was begun. A handler that needs the object makes it once, at its head.

**Test.** `language/stops.txt`, by `test_permissions.py`.
