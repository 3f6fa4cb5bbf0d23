# What collections, passes and the driver permit, and why

After [wrong-1906](bugs/wrong-1906-a-stand-in-reaches-code-that-was-not-followed.md) I read the permissions in `frontend` (but for the lowering), `pass`, `collections` and `driver` for one habit:
allowing a thing because nothing was seen against it. This covers every use of `has_word` there, the flow of stand-ins, the proof of what later code sees, and the path of a save. The rest of those folders was not read.

## Turned round

| permission | rested on | now |
|---|---|---|
| a callee gets a stand-in | no note against it | a note for it, for each argument |
| a call's result may be a stand-in | each short cut's remembering to fill | one check, in the hook |
| an attribute holds one | no `asdict`, `vars` or `pickle` in the source | [a guard](guarded-attributes.md) |
| NumPy gets an array for a list | no `dtype` | a list of keywords |
| only leaders, or no order, are kept | no `setattr`, `patch`, `__len__` or operator in the source | [watched](bugs/wrong-2170-a-missing-word-is-taken-for-proof.md) |
| models may ask `__hash__` more often | no such definition with effects | the living classes are looked at too |
| equal texts are shared | no `pickle` or `marshal` | wires |
| a sort of Decimals is put off | no `getcontext` | the context is compared |
| a piece's result is believed | no change seen a second ago | [a fresh look](bugs/wrong-1908-a-job-mixes-two-editions-of-a-time-zone.md) |
| a collection is still held when its pass ends | nothing | checked |

## Left as they are

No job was found that any of these makes wrong.

| permission | rests on | why it stays |
|---|---|---|
| a global holds a stand-in | no `attrgetter`, `getmembers` or unplain `getattr` in the source | `globals()` and a module's `__dict__` have wires. What is left needs a library that is given the job's module and reads it by `getattr` |
| a copied NaN's sign does not show, in a job with packages | no `signbit`, `copysign`, `tobytes` or `view` | without the words, every job with packages and a NaN would run as plain Python. It needs two NaNs of opposite signs to meet |
| `eval` of a plain expression is followed | no `cache` or `lru_cache` | such a text can only read, or call the job's functions, and dropped caches are now watched by themselves |
| a job without packages may use nodes with other time zones | no `zoneinfo` in its text | it needs a computed import, during a patch of the zones |
| special methods are all Python functions | the walk looks at no other callable | the lowering refuses a class with a borrowed special method |
| lines after a loop that was put off are shown if the job then is refused or runs out of memory | that the loop would not have raised | the run has ended by then, so nothing can check it. Leaving them out would lose real lines far more often |
