# Keys and defaults were computed at another time than in CPython

**Found by** the audit of [rewrites](../../docs/internals/rewrites.md), reading the emitter and the routes.

| how it showed | cause | fix |
|---|---|---|
| `xs.sort(key=lambda x: -xs.count(x))` in a loop sorted by counts; CPython's list seems empty during a sort | native code takes the keys first, with the list in place | a key that can reach the list keeps the loop in the driver |
| `min(xs, key=f)` raised `f`'s error where CPython first fails to compare; it missed what `f` appended to `xs`, and the `RuntimeError` when `f` added to a defaultdict | native code listed the items, and then took all keys | it walks the source itself, and gives the record up if a key raises. A key of `nlargest` may not change its list |
| with a held defaultdict whose factory raises, a loop's `try` caught that for every key | a lookup became `d.get(key, factory())` | in a loop with a `try`, the factory runs only for a missing key |

**Tests.** `near/timing.txt`.

**Cost.** The 600 jobs of `tests/unseen` kept their modes and engines.
