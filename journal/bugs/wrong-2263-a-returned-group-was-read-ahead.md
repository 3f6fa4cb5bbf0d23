# wrong-2263: A returned group was read ahead

**Found by** an independent tester (a model), who attacked the fixes of wrong-1903 and wrong-1907. 0.6 has it too.

**How it showed.** A `return` that went through a group of `groupby` and changed its filter, by `:=` or in a `key=`, got the group as it had been read ahead. So did the caller of `return next(others, group)`.

**Cause.** Only the calls in a returned value were checked against a list, and any argument counted as used up.

**Fix.** All its syntax must be listed, each call has one argument, it reads only values of the turn, and the loop meets none of the job's classes.

**Test.** The cases about returned values in `language/stops.txt`.
