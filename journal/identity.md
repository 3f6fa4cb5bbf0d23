# Identity across copies

Pieces work on Values, which are trees without identity. In 348de94 a function did not equal itself in a piece, so
`weight.get(rule, 1)` over a list of rules gave a wrong total, in parallel and in silence. `math.nan in row` was wrong too, and on a
large table its answer varied with the cuts. No generator made such programs.

## Functions: give them an identity

| option | outcome |
|---|---|
| refuse to compare or hash any function | right, but rule lists are everyday code and would run sequentially |
| fold comparisons while lowering | covers only an unrolled `rule == large`, not dicts, sets or tuples. Kept as a short cut |
| **a function's number is its identity** | chosen |

A callable that the job held at loop entry already had one number. `Function::is_live` now says so. A worker makes one object for it,
native code and the merges compare and hash the number, and the driver turns it back into the original. Getters, partials and bound
methods become such functions, where a getter used to be rebuilt from its arguments and the other two kept a loop sequential.
What the loop itself makes has no number of its own, so the analysis refuses to compare or hash it.

All 40 pairs of five kinds of rule and eight uses in `test_identity.py` run parallel and native.

## NaNs: notice the question

| option | outcome |
|---|---|
| number NaNs in their payload | not built: arithmetic keeps the payload but makes a new object |
| refuse in the analysis wherever a float may meet a container | not built: that is every tuple key with a float in it |
| refuse NaNs that cross to the driver | what 348de94 did. It missed constants, seams between pieces, and Decimals |
| **watch the slots of float, Decimal and complex** | chosen |

A container tries identity, and then calls the type's comparison. So a copy can change an answer only where two NaN objects meet in
that slot, or one is hashed. There a piece stops. A driver that has been handed a NaN starts again without passes. Such jobs are right
and not fast. The older refusals stay, since they give up one loop and not the whole job, and the merges never reach those slots.

## What the generator found after that

`random_identities.py`, 1,500 seeds, 11 reports. Those that were read were of three kinds: a getter made in the loop was taken for one
object; `is` on a class's built-in method, which each look-up makes anew; and an address in an error's text, a fault of the generator.

The next 3,000 seeds showed the converse, three times: the simplifier reused `t.wild + 1` where it was written twice, so
`[t.wild + 1] == [t.wild + 1]` saw one NaN, and no slot was ever called. Arithmetic is now not reused in a loop where two floats of one
record may meet inside containers. A running best is left out of that, since its fold is recognised through the reuse. With more forms,
5,000 seeds then found that `dict.fromkeys` hashed its keys unseen by the analysis. After that, 6,000 new seeds gave no wrong
answer, and 48% of them ran parallel.

## The clock

The guards listed functions to refuse, by replacing a module's attribute, and excused all of `logging`. So a log record gave away the
time, `importlib.import_module("posix")` gave unguarded functions, and so did anything not listed, such as `os.statvfs`. Now the
function objects of the system modules are changed in place, as each module is made, and the list is of what is pure. Giving `logging`
a constant time was considered: it is repeatable, but is an answer that CPython never gives. Its numbers are wrapped instead.

## Fields

Running sequentially was not enough for `top = max(t.price for t in txns)` and then `t.price is top`: each read of a record makes its
fields anew. `is` on two equal scalars, and `id` of one, now make the job plain Python, where each record is one object.
