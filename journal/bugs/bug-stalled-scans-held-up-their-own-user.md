# Stalled scans held up their own user's other clients

Found by the developers (models), trying the promises about slow clients on a node of 1 GiB.

**How it showed.** With 30 exports or 300 scans that nobody read, other users waited 2 to 6 s. But the same user's `get` of a small record failed with `Unavailable` after 30 s, as did a write of 8 MB.
Everybody who uses the cluster's token is one user.

**Cause.** A user's requests got memory oldest first, and each stalled one kept it for 2 s. A `get` reserved 2 MiB before it knew its size.

**Fix.** A read that would have to wait first tries with the room that needs no turn. After a client has been disconnected for stalling, its user's newest request goes first. The `get` now takes no time, and the write under 2 s.

**Test.** `test_a_user_s_stalled_scans_do_not_keep_that_user_s_other_clients_waiting`.

**Cost.** While clients wait for memory, a holder reads a large page twice.

## Also tried

- A head that drips ends after 10 s, a body at its timeout or after a gap of 30 s, and a response that nobody reads after 30 s. The gap's error said "no answer", and now names the body.
- A user with all of `max_client_connections` gives one up to another at once.
- 32 clients cancelled 4,400 jobs and saves in 40 s on three nodes, by `cancel`, by the same request to every node at once, and by closing the connection. Each ended within 0.5 s. A bystander waited
  at most 1 s, and no table, load, scratch file or busy process was left.
