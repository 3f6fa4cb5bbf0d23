# Fuzzing the decoders

The fuzzers link a checksum that is always zero. With the real one nearly every mutation stops at the checksum.
They share the sanitizer build, with coverage counters in six libraries, so CI needs no third build.

In 15 s each (31,000 to 64,000 inputs on a busy machine), the fuzzers of frames and messages, values, workers' results
and clients' records found nothing. That is a short run. The one for segments found two faults within seconds:

- a text column's code beyond its dictionary, which read out of bounds;
- a decimal's exponent beyond 40, which wrote out of bounds.

Both need a segment whose checksums are right and whose contents are wrong, which only a faulty node can write. A
check in the scan would look at every code of every pass. So `Segment::verify` checks them, once, when a segment is
written or copied, and scans go on trusting the checksum. After that, 274,000 inputs in 60 s found nothing.

## Longer runs

Five seconds in CI found [a limit of zero](bugs/bug-a-limit-of-zero-crashed-a-merge.md), after many runs that had not. Runs of 25 minutes, on one to six cores each, then found an overflow in the same merge and
[a bad first mark](bugs/bug-a-block-began-with-an-older-version.md). With those fixed, 25 more minutes from the same corpora found nothing:

| fuzzer | replies | segments | frames and messages | values | clients' records |
|---|--:|--:|--:|--:|--:|
| inputs, in millions | 80 | 31 | 16 | 16 | 11 |

CI draws new inputs each time, so it can find a new fault in code that has not changed.
Eighty runs of each fuzzer as CI makes them, five seconds from the seeds, found nothing either.
