# promise-704: The command line gets no environment

**Found by** an independent reviewer (a model), in the documents.

**How it showed.** `chunkwise run` refused `import numpy` on a cluster that had it.

**Cause.** Only the Python client named a job's packages, and so its environment.

**Fix.** For a job that comes from no Python, the node reads the unindented imports in the first 256 KiB of each source, and takes the first environment with most of them. Such an import surely runs, so the job was refused until now.
An indented one does not count, as a job that never reaches it would move to another Python, where its sums may differ. If it is reached, the refusal says what to do.

**Test.** `tests/client/test_command_line_packages.py`.

**Cost.** None on a cluster without environments. Otherwise the text is scanned twice.
