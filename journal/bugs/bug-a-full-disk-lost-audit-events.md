# A full disk lost audit events on every node

Found by an independent tester (a model). With one node's disk full, 14 of 20 jobs and drops that it served were in no audit record.

**Cause.** Copies were sent only after the node's own file had taken the lines, and a batch that failed was dropped. A disk that hung stopped the copies too.

**Fix.** Events are made into lines and sent first, to nodes with sound disks if there are enough. Another task writes them, and keeps what the disk refuses, up to a 32nd of the node's memory.
Searches see those lines too. The logging library does not report a flush that fails, so its stream is asked, and a torn line is ended before the next.

**Test.** `test_a_node_whose_disk_is_full_loses_no_audit_event`. **Cost.** One system call for each line, on another thread.
