# Reading only what a cold scan needs

**Problem.** A cold histogram read 55 bytes a record and needed 12. Segments are mapped, and the disk's `read_ahead_kb` was 8,192, which is
a whole segment. Measuring showed worse: reading the footers at a restart read 222 bytes a record, or 60% of all files.

`MADV_RANDOM` would stop that, but makes every reader that gives no hint, such as the copying of a replica, wait for each page. A hint *before* the
first touch leaves no fault to read around, so that was built, and the mappings are as they were.

## When to hint

A hint for bytes in memory cost about 8% of a warm scan, and the sandbox cannot ask which pages are there.

| rule | result |
|---|---|
| for 10 s after the thread last read from the disk; then for 0.5 s | a few stray pages kept hints on through warm runs |
| each byte read from the disk pays for eight bytes of hints | kept |

## Figures

Three nodes and 24 million records on a busy machine; one or two runs of the old code.

| | before | after |
|---|--:|--:|
| bytes a record at a restart | 222 | 1.5 |
| the histogram; riskiest; reach | 54; 54; 18 | 12.4; 19; 0.5 |
| with a quarter of the data's size in memory: the fifth histogram, ms | 1,117-3,002 | 53-172 |
| the same: jobs answered each second, with eight clients | none within 6 s | 4.2-7.2 |
| the same: MB read for each job | 2,000-2,600 | 38-106 |

## One copy

Scans moved between a range's copies, and I expected to need a signal that memory is short. But they moved for no gain: the dealer began with the asking node, and broke ties by the smallest backlog.
Where every holder gets a share anyway, it now takes them in a fixed order, and loads only move the boundaries. Bytes a record from the disk for nine runs of one job after a restart, on three nodes and a busy machine, once each:

| | first | second | the other seven | in all |
|---|--:|--:|--:|--:|
| before | 15.9 | 12.5 | 15.2 | 43.6 |
| after | 18.6 | 4.2 | 6.1 | 28.9 |

## What is left

- With the fixed order, a simulated node that fell behind cost its jobs 1.54 times on one seed, against a limit of 1.5. So the order holds only while backlogs differ by under a share. The table is from before that.
- Short jobs on a busy cell still go to whichever holders are free, and a cold holder looks slow, so its keys are asked of another.
- Pages that were read this way are small, where a file that has just been written is mapped in 2 MiB pages. What that costs was not measured.

## The rules as of 0.6

Files are mapped. Beyond 8,192 files, as during a large unsorted load, idle ones give their mappings up, and a range with that many parts
is read only once some have been merged. A thread that has lately read from the disk asks for just the blocks and footers that it needs, and for 1 MiB ahead in a column
that it reads in order (`io/paging.h`). The first fault after a warm spell still reads as much as the disk's `read_ahead_kb` says.
