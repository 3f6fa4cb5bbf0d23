# promise-704: The command line gets no environment

**Found by** an independent reviewer (a model), in the documents. **Still open.**

**How it shows.** `chunkwise run` refuses `import numpy` on a cluster that has it. The message said that only the standard library was on the cluster, and now says when packages are offered.

**Cause.** The Python client finds a job's packages, chooses the environment by its own versions, and sends the code that takes packages' results apart. The command line has none of these. No fix was built.

**Test.** `test_the_command_line_runs_a_job_with_a_package` is an expected failure.
