# promise-743: No backup could be made on an S3 server that refuses conditional puts

A model suspected it from the code, and it repeated with a stand-in that answers 501. The command saw that conditions were not honoured and took a turn, but then put the catalog with a condition all the same.
0.4 said that it needed conditions, and the page no longer did.

**Fix.** A command that has a turn repeats a refused put of the catalog without its condition. It still tries the condition first: a probe can fail by accident on a sound server, where other commands rely on conditions alone.

**Cost.** One more request for each change of the catalog, on such servers only.

**Test.** `test_a_server_that_refuses_conditions_keeps_backups`.
