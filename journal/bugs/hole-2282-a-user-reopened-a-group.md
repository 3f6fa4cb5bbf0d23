# hole-2282: Any user reopened a group that had been closed

**Found by** an independent tester (a model), in the fixes of [users](../users-in-the-log.md).

**How it showed.** An administrator took a group's right away. A plain user's grant on their own table then admitted its members.

**Cause.** An administrator's grant opened the group for good, and then anybody's right counted.

**Fix.** A group without rights is closed before any grant. An administrator's `none` closes it too, if it leaves only tables that plain users made. Recording who gave each right would be exact, and was not built: a user's grant still keeps a group open after the administrator's table is dropped, and opens one under protocol 6.

**Test.** `test_a_stranger_is_refused_until_an_administrator_admits_them`.
