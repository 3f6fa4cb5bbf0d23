# wrong-2121: A token function's error hid a change that was made

**Found by** an independent tester (a model).

**How it showed.** `write` or `save` raised the function's own exception, after the node had acknowledged it or after a lost reply. Any error but `OutcomeUnknown` is to mean that nothing was made.

**Cause.** The client's retries judge only its own errors, and the function's passed through them.

**Fix.** A failure of the function is `Denied`, with the exception as its cause. So it becomes `OutcomeUnknown` where an attempt is unanswered, and cannot spoil an answer that has come. A load of text files goes on with the last token.

**Test.** `test_a_function_that_fails_does_not_hide_a_change`.
