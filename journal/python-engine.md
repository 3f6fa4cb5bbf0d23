# A flat interpreter for the Python engine

**Problem.** Code that does not compile ran at 0.4 to 0.65 times CPython's speed on a list in memory. The target is 0.7.

In the profile of `check_digits`, 26% was dispatch through nested blocks, 20% building and clearing frames, 11% collecting
arguments, and 7% boxing ints to pass them. In `rare_check_digits`, where most records do nearly nothing, entering and leaving the
body's frame was over half.

| option | |
|---|---|
| Translate the program back to Python | only reasoned about. At best CPython's speed, less an object for each field |
| Compile recursion natively | it would move these jobs, and leave the engine as slow for the next thing that does not compile |
| **Flatten each function, and keep its frames** | built |

- A function is a list of words with jumps. A comparison and its branch are one word.
- Each function keeps a frame for each depth. Constants are put in once. Only registers that might be read before they are
  written are cleared on entry; the rest are released after a batch.
- Numbers pass through moves, calls and returns unboxed. That could give one number two objects, so it is not done for NaN, or in
  a program that uses `is` on anything but None or a bool.
- A sum finds a known group in a dict of CPython's, without making its key into a value.

[Performance](figures-of-0-1-and-0-2.md#against-cpython) has the figures. Runs on the shared machine were useless for this: CPython's own
time for one job varied from 300 to 530 ns between them.

**Left.** Dispatch is one `switch`, and is about a fifth of `run`. A sequential loop does not use this engine: it pays for
pages and for an object for each record.
