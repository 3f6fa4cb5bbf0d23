# hang-648: The check of old rejects can outlast its request

**Found by** reading the fix of hang-645.

**How it showed.** With 60 rejects and a broker that gives one a second, `stream add` times out.

**Cause.** The whole check ran inside one request's timeout. It also went on after the request had ended.

**Fix.** The time of fetching counts only against a timeout that the client names, and the command waits up to a day. The check still fails when the brokers are silent, and the command when its node is. The check ends with its request.

**Test.** `test_old_rejects_may_take_longer_to_check_than_a_request_may_last` in `test_stream_doubts.py`, and `test_a_check_of_old_rejects_ends_with_the_timeout_that_its_client_names`.

**Cost.** None. A check whose node is lost begins again.
