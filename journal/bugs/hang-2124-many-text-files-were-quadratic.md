# hang-2124: A load of many text files was quadratic, and kept a sample of each

**Found by** an independent tester (a model).

**How it showed.** 3,000 small files took 101 s before a record was sent. 900 files of 10,000 records took 2 GiB (hang-2132).

**Cause.** Each file's checks merged the surveys of all files for each column. Each file kept up to 40,000 sampled keys, of which one in the number of files was used.

**Fix.** A column's parts and merged survey are worked out once, and a file's sample is thinned as soon as it has been read. A dry run of 1,500 files takes 2.3 processor seconds, for 23.8.

That left four walks over all files: for a decimal mark or an order of dates that a file does not show itself, for versions, and for grouped numbers. 2,000 files with `1.085` and `02/03/2026` took 6.2 s, and 8,000 took 102. `Across` now holds the answers, and the headers that prove each reading, in place of the list of files. They take 2.5 and 10.8 s, one run each on a busy machine.

**Tests.** None that is timed. The tests of folders and of presplits cover both paths.
