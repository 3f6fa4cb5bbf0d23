# Keys that became one over HTTP

An independent tester (a model) wrote two records whose timestamps differed in their nanoseconds. Both were acknowledged, and one was kept. The same reading found that a timestamp
was cut at a NUL, so that its offset was lost, and that 9007199254740993 was rounded in a `float` column. The developers (models) added a leap second, which became the next second.

The library's parser takes all of these and drops what does not fit. `cells.cpp` now refuses them, for writes, deletes and reads alike. A whole number enters a `float`
column if it is that float's own spelling, so 123456789012345680000, as JavaScript prints it, still does. A fraction is rounded as in any JSON reader.

`tests/system/test_exact_input.py` shows it. The cost is one more look at each timestamp's text.
