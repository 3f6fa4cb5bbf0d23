# Inference takes an unknown step for anything

**The problem.** By default, inference ended a path at a step that pieces cannot run, so whatever came after it "never happened". About 90 callers took that default. It is sound only if the step stays refused, and a later rewrite may make it runnable.

**The change.** The default is now that the path goes on, and that the step may call, change and return all that its operands reach. Only `simplify` still cuts paths, as it puts a stop in the place of each such step in the same round.
The survey of a finished loop skips such steps, after it has shown that specialising cannot replace them. Fixing the order of sets skipped them without showing that, and now takes the default.

**A wrong guess.** We expected to lose many plans, and to need an argument at each caller. No recorded plan of the benchmarks' jobs changed, and no differential test. Most callers run after `simplify`, where no refused step is left, so the unsafe default bought nothing.

**One answer on hashing.** Three places said whether a key surely has a hash, each with its own gaps ([wrong-1907](bugs/wrong-1907-an-ignored-lookup-of-an-object.md)). `Heap::is_hashable` now allows only scalars other than Decimals, and tuples and frozen sets of them.

**Not done.** The other permissions in `analysis`, `transform` and `plan` were not read one by one.
