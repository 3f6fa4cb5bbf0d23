# hang-800: Pages that waited for room held up writes and live loads

Found by an independent tester (a model). Writes of 1 MB took up to 30 s, and the live load that was awaited could send no page, and was abandoned as idle.

**Cause.** A waiting page kept its request's memory.

**Fix.** It gets `Unavailable` when its load waits for other loads and another request waits for memory. Clients send it again. Restores do the same.

**Cost.** A load that waits sends its pages repeatedly. This was not timed against 0.4, where no load waits.

**Test.** `test_a_waiting_page_gives_up_its_memory_for_a_large_request`.
