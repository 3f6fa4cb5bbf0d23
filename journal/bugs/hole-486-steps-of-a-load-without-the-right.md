# hole-486: Presplits, pages and abandons outlived their user's right

Found by a model, by reading. `presplit`, `cut`, `stage`, `abandon` and the discarding of a draft checked the right and the token as the request arrived, and could commit long after either had gone.

**Cause.** Only `MakeChange` checks rights in the log. These commands are harmless to repeat, so they did not use it.

**Fix.** A `MakeChange` with no id checks and remembers nothing else. `if_allowed` wraps them in one, and each step of a long presplit too. No earlier release wrote such a change.

**Not chosen.** Giving each an id: a load's pages would push its user's other outcomes out of the log.

**Cost.** Members decode a page's command twice. That was not timed.

**Tests.** `LateCommands.APageNeedsItsRight` and `EachStepOfAPresplitNeedsItsRight`. None shows the race through HTTP.
