# promise-873: A job whose disk had no room for its page file was told only of the memory limit

**Found** by CI. `test_a_job_that_page_files_can_hold_always_gets_them` failed once with `LimitExceeded`, which named `job_memory_bytes` and a variable. The only sign of the cause was one log line, that a node's disk was "full, hung or broken".

**Cause.** The disk was nearly full. Old builds had left an estimated 18 GB of it, and page files reserve their room: that test alone takes 7.5 GiB, and the tests marked `bursts`, five at a time, took 17.4 GiB at their peak.
A process then gets a smaller file or none, as documented. But its error is the driver's, which knows only of the limit, so neither an analyst nor an operator could tell that the disk was to blame.

The first guess was another form of [hang-14](hang-14-page-files-by-chance.md), a round that earns no page files. But the job had had its third start. With the test's three cases at once on a file system of their own, all passed on 6 GiB, and two failed with CI's error on 3.4 GiB.

**Fix.** The node adds the file's size and its full size to such an error. The README says how much disk the tests need. The test is unchanged. Test: `test_a_job_that_its_disk_gave_no_page_file_is_told_so`.

**Not changed.** Each node takes half of what is free, so several nodes on one disk together leave less than half: 133 MiB of the 3.4 GiB. A worker's short file is not named, as the driver then runs that loop itself, and its error is the job's.

**Cost.** None in speed: only a failed job's text changes.
