# promise-798: The command line cannot print a frame

**Found by** an independent tester (a model).

**How it showed.** `chunkwise run` refuses a returned frame or series: "a job may not look at the machine that it runs on". 0.4 gave such a job no packages.

**Cause.** By reading: pandas asks for the terminal's size, which only the Python client sends.

**Fix.** Open. None was tried, for lack of time.

**Test.** `test_its_frame_is_printed` is an expected failure.
