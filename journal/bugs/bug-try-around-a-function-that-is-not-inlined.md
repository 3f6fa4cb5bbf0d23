# A `try` saw the errors of a model inside a sort key or a recursive helper

Found by an independent tester (a model). Under the loop's `try`, `update(generator)` in a recursive helper lost the entries before an error. In a sort key,
`time.gmtime` raised where CPython does not, `groupby` read ahead into an error, and `dict(generator)` gave another message. Release 0.2 did the same.

The lowering asked how many `try` statements were open in the function that it was writing, and a function that is not inlined starts with none. `groupby` had
the same mistake in another form: it asked where the iterator was made, not where it is read.

`may_be_caught` now takes any `try` or `suppress` of the loop to be around every such function. Models whose errors differ, and `update`, go through
`stop_on`, which leaves the failing record to the driver. Unpacking takes at most one item too many, as CPython does. So they also split right inside a `try` now.

What failed: a plain stop inside the function. The analysis does not split a loop that calls a function with a stop, so any loop with a `try` and a key such as
`sum(int(c) for c in s)` became sequential. The function raises `BaseException` instead, which no handler in a piece takes. Unpacking first went through
`stop_on` too, and a second tester (a model) saw a key that parses text become sequential.

Cost: a record on which such a model fails inside such a function is run by the driver, and a loop with 1% of them may run sequentially. Loops without a
`try` are lowered as before. The key above under a `try`, over 400,000 records in memory, took 0.135 and 0.147 s before, and 0.117 and 0.140 s after,
timed in turn.

Tests: `language/caught.txt`, and the cases `*_a_try` of `language/functions.txt`, which must stay parallel.
