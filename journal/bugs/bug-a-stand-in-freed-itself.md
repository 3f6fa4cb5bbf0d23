# A stand-in freed itself while it was being emptied

Found by an independent tester (a model). Release 0.2 had it.

**How it showed.** A list of rules filled a dict, and `any` or a loop with `break` then went over it. The job's process crashed later, in an unrelated allocation.

**Cause.** The dict's loop had been put off, and its stand-in held that loop's functions, whose cell held the stand-in. When the run ended, `StandIn::replace` let go of the loop. That freed the stand-in itself,
and the rest of the call wrote to freed memory. AddressSanitizer showed it at once.

**Fix.** `replace` holds the stand-in until it returns. The iterators that the end of a run resets have no such window, since their pointer is cleared first.

**Test.** `test_a_search_of_a_dict_that_a_list_of_rules_has_filled`, which CI also runs under the sanitizer. **Cost.** None.
