# promise-798: The command line cannot print a frame

**Found by** an independent tester (a model).

**How it showed.** `chunkwise run` refuses a returned frame or series: "a job may not look at the machine that it runs on". 0.4 gave such a job no packages.

**Cause.** By reading: pandas asks for the terminal's size, which only the Python client sends.

**Fix.** Open, and none was built. The driver could tell pandas 80 by 24, as CPython does without a terminal. But at a terminal, a job that returns a frame's text would then get another answer than CPython's, where it is now refused.
So the command line has to send its terminal's size, which is a new part of a job's request.

**Test.** `test_its_frame_is_printed` is an expected failure.
