# wrong-1182: Builds with one protocol number ran each other's machine code

**Found by** an independent reviewer (a model), by reading. Nobody provoked a wrong answer.

**Cause.** Programs, machine code and partial results have no version. A holder compared only the processor, Python and the libraries.

| option | verdict |
|---|---|
| add the build to the libraries' names | the review's three lines. But a node keeps an order's machine code before that check, and would later use it for its own jobs. And heads merge results without any check |
| refuse the connection | a restart of one machine at a time would split the store |
| compile the program again on the holder | the program and its results are as unversioned as the code |
| **an order names its sender's build, and another build refuses it at the door** | chosen. Heads and holders are then passed over, as for any refusal. A checkpoint counts only for the build that made it |

Plain scans have no program, so they cross builds, as do writes and copies.

**Tests.** `Rounds.ANodeOfAnotherBuildNeitherRunsNorKeepsTheCode` and `Rounds.AJobThatNeedsAnotherBuildSaysSo`.

**Cost.** 8 bytes in an order. While builds are mixed, a job waits if its node's build has no copy of some range, or if it shuffles rows to a node of the other. Planning by build would need the build in the layout.
