# wrong-2122: A returned `StringIO` became `[]`

**Found by** an independent tester (a model).

**How it showed.** A job that wrote a report into a buffer and returned it got an empty list.

**Cause.** A result that is an iterator is run to its end, and a buffer is one that stands there already.

**Fix.** A file object is not gathered, and so is refused as a type that cannot come back.

**Tests.** `test_a_buffer_is_not_taken_for_an_empty_list`.
