# wrong-1005: A job's `log.info` vanished, and its tracebacks had no lines

**Found by** an independent tester (a model). Release 0.5 has it.

**How it showed.** After `logging.basicConfig(level=INFO)` in the client, a job's `log.info` went nowhere. `traceback.format_exc()` gave frames without source lines or marks, so a returned list of errors was not CPython's.

**Cause.** The loggers' levels were sent and their handlers were not, so the job had only the handler of last resort, which takes warnings and has no format. The cluster has none of the analyst's files for `linecache` to read.

**Options for the logs.**

| option | why not |
|---|---|
| refuse a job that logs while the client has handlers | nearly every program with a log has one |
| rebuild each handler's format in the job, and print | a file's handler would still get nothing, and a formatter may be of any class |
| a list of records in the job's outcome | a new field in every message and kept result, and the order among printed lines would be lost |

**Fix for the logs.** Each logger with handlers gets one relay in the job, at their least level. It prints a mark and the record as JSON. The client takes those lines out of what was printed, and gives each record to that logger's real handlers.
So levels and `propagate` are followed in the job, and formats, filters and files in the client. The records come when the job has ended, and count toward its limit on printed text. An `extra` that JSON lacks comes as its `str`.

**Fix for the tracebacks.** `linecache.getline` answers with the job's lines. Filling `linecache.cache` was rejected: `inspect.getsource` would have read a file with gaps, and a cache outlives its job.
The sent text is not enough, as the client edits it: a lambda gains an assignment, and `super()` its arguments. So a job that uses `traceback`, `logging` or `warnings` also brings its lines as they were written, and the columns of each
frame are mapped back. Two lambdas of one line have different edits, so the driver finds the unit that the frame's code came from. Frames of the splitter's models are left out.

**What failed.** Once there were lines, 3.13's `traceback` parsed them, and a SyntaxError there made CPython look for a file called `<unknown>`. That got the job refused for using files, and is now let through.

A cluster without the client's Python formats with its own `traceback`. Between 3.11.2 and a later 3.11, the marks under a line with other than ASCII were seen to differ by a column.

**Tests.** `tests/client/test_logging.py`.
