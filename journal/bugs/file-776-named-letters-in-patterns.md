# file-776: A pattern with `[[=a=]]` matched no file from Python

**Found by** an independent tester (a model). No release had it.

**Cause.** The client's matcher of file-694 knew classes, but neither `[=a=]` nor `[.a.]`, which C's does.

**Fix.** Each stands for its letter.

**Test.** `test_escapes_and_classes_in_a_pattern` in `test_file_lists.py`.

**Cost.** None.
