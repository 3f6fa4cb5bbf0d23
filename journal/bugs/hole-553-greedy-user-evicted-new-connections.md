# hole-553: A user who filled the connections pushed out others' new ones

Found by an independent tester (a model). None of 100 requests whose head came in two packets was answered.

**Cause.** Connections that had shown no token were closed first, however new.

**Fix.** They go first only after 2 s. Until then a user who has over half of the places goes before them.

**Cost.** A flood of new connections can now take such a user down to half.

**Test.** `test_a_user_with_most_connections_pushes_out_no_new_one`.
