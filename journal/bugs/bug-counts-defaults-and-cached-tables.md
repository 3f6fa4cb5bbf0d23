# A count of Decimals, changed keyword defaults, and a cached function's table

Found by an independent tester (a model). Release 0.2 had all three.

| showed as | cause | fix |
|---|---|---|
| `zip(count(Decimal(1)), txns)` raised TypeError | a count was taken for one of ints by its text | `Place::is_counter` reads its fields |
| a loop's writes to `f.__kwdefaults__`, through another name, were missed; likewise for a dataclass's constructor | the entries were built into the program, and nothing noted that | `rely_on_defaults` notes the dict, and a loop that also reaches it runs sequentially |
| a cached function lost its cache, though `TABLE + obj`, `TABLE in obj` or `obj[TABLE]` changed its table | any operator was trusted to only read | it is not trusted where the job has that special method, nor is a use as an index |

Such jobs now run sequentially, and others cost what they did. Tests, in `language/exactness.txt`: `zip_with_counts_that_are_not_of_ints`, `keyword_defaults_*`
and `table_of_a_cached_function_*`.
