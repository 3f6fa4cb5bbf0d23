# Entries that a build cannot read

Commands were stored as a variant's index and its fields, and one that did not decode was answered with
a refusal. After a field was added to `CreateTable`, a folder from the build before came up "serving",
with no tables. Members of two builds would have drifted apart the same way.

A command is now stored under its name, so adding one moves no other. A member that cannot read a
committed entry stops. So that one newer node cannot stop all older members, the leader reads each
command before it appends it. A test holds the bytes of every command and of the saved state.

For messages I considered a fingerprint of each type's fields, which needs no discipline. It would have
to see through variants, recursive types and hand-written `save` functions, and would still miss a change
of meaning. Nodes compare a range of version numbers instead.

## The stamp on acknowledgements

A write now returns the log's stamp and checks the client's. Checking before every write would add a read
round to each. One leader writes one history, so when the client's stamp has the tag of the node's own,
the write's round trip is the check, and only a change of leader costs a read. I tried the same short cut
for reads; an existing test, which changes the low half of the hash, failed, and reads keep the full check.
