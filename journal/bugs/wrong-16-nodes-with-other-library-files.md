# Nodes with other zone or library files mixed their answers

**Found by** an independent tester (a model), reading the code.

**How it showed.** With older time zones on one node of three, records at one instant were counted under two different hours, which no one machine would do.

**Cause.** A round named only the versions of CPython and glibc that the program was built with.

**Fix.** It also names a checksum of the standard library's modules, and one of the zone files if the job mentions `zoneinfo`. A node with others refuses the
round, so other holders run it. Each node looks at the files' times once a second. When they have changed it ends its drivers and workers, which keep what they
have read, and their work starts again. Kept results are named by those checksums too.

**Not chosen.** Comparing zones for every job: `tzdata` changes several times a year, and jobs that use no zone would be refused until every node had it.
Copying the files into the node's folder at its start would pin them, but costs 20 MB at every start.

**Test.** `tests/system/test_library_files.py`.

**What is left.** A piece that first reads a file in the second between its change and the next look has the new file under the old checksum.

**Cost.** While a change of Python's standard library has reached only some nodes, a job is `Unavailable` if a range has no holder like its driver's node. So is
a job with zones while `tzdata` changes. A node reads about 15 MB at its start, and calls `stat` about 1,600 times a second.
