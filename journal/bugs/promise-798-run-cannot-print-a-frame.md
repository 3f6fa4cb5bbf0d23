# promise-798: The command line cannot print a frame

**Found by** an independent tester (a model).

**How it showed.** `chunkwise run` refuses a returned frame or series: "a job may not look at the machine that it runs on". 0.4 gave such a job no packages.

**Cause.** By reading: pandas asks for the terminal's size, which only the Python client sends.

**Fix.** Once the job has ended, and only for the text of its result, the driver tells pandas 80 by 24, as CPython does without a terminal. A job that makes a frame's text itself is still refused from the command line, as its answer would depend on the terminal.

**Test.** `test_its_frame_is_printed`.
