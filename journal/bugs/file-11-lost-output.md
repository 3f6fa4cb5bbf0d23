# Lost output with status 0

An independent tester (a model) found that a command whose output went to a full disk exited with 0, even `user add`, whose token was then lost.

Output was buffered, and the C library flushed it after the status was decided. The program now flushes it and fails if that or any earlier write did. A closed output is occupied at the start, or a socket would get its number and the text.

`test_a_command_whose_output_is_lost_fails` in `tests/system/test_exact_input.py` shows it. It costs nothing.
