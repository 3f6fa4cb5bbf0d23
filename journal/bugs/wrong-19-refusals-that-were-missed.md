# Refusals that were missed

**Found by** an independent tester (a model), reading the code.

**How it showed and why.**

| the job | cause | fix |
|---|---|---|
| took its `except ImportError` branch after `importlib.import_module("house_rules")` | only the `import` statement was checked | a last finder refuses what no other has, unless the library is trying an optional module of its own |
| got "" from `linecache.getline(path, 1)` | `linecache` was excused for tracebacks, whoever called it | it is not excused when the job calls it |
| returned the time through `sys.stdout.getvalue()` | a log record may print its time, and the output was an ordinary `StringIO` | reading it back is refused; CPython's own `sys.stdout` cannot be read either |
| slept in `Event().wait(1)` | only `time.sleep` was guarded | waiting for a lock that is held is refused, which covers events, conditions and queues |

Looking for more of the kind found `ZoneInfo("localtime")`, which is each machine's own zone. It is refused too.

**Test.** Ten more cases of `test_refusals_name_the_line_and_cannot_be_caught`. **Cost.** None for jobs that are allowed.
