# `--param` matched nothing

Found by an independent tester (a model), and in the project's own documents. `account=1042` became a number although the function said `Optional[str]`, had a decorator, or compared it with `r["account"]`.
`01`, `1,000` and `false` became a text, a tuple and a true text. Each job printed 0.

The old code read three spellings from the function's syntax, and only for numbers. Now the declared type comes from the live signature, and holds for every word. Failing that, `word_hints.cpp` follows the
parameter through the job's functions to what it is compared with or looked up in. If it is matched with something of unknown type, and the job reads a column of text, a bare number is refused.
`limit=10` is matched with nothing, so it stays a number.

Looking for the word in the table's columns was considered. It costs a pass, and misses text that the job derives.

Test: `tests/system/test_command_values.py`. It costs a walk over the job's syntax.
