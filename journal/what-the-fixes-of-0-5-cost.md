# What the fixes of release 0.5 cost

171f2709 and ccd09133 took turns on 16 cores of an AMD EPYC that ran nothing else, with 3 nodes, 20 million records and 300 users.
The commands were `bench/compare_wide.py --score batch6 --parts everyday --no-peer --rounds 1 --seed 7` and `bench/run.py --ingest 4000 --nodes 3 --records 20e6 --seed 7`.

| turn | build | everyday, jobs a second | interactive p99, ms | fixed with writes, jobs a second | interactive p99, ms | writes' p99, ms |
|---|---|--:|--:|--:|--:|--:|
| 1 | 171f2709 | 105 | 1,013 | 100.6 | 846 | 35 |
| 1 | ccd09133 | 94.2 | 1,140 | 83.3 | 977 | 4,346 |
| 2 | 171f2709 | 106 | 983 | 117.2 | 737 | 36 |
| 2 | ccd09133 | 103 | 1,047 | 104.7 | 769 | 33 |
| 3 | 171f2709 | 99.3 | 1,042 | 102.4 | 837 | 30 |
| 3 | ccd09133 | 107 | 1,016 | 107.3 | 866 | 35 |

Each run had 58 and 11 answers checked, and all were CPython's. The new medians of the rates lie within the old ranges.
In the run with the wait of 4.3 s, the machine's cores waited 11.6 s for their host's, against at most 2.7 s in the others. That this was the cause is a guess.
Why the everyday mix ran nearly three times as fast as in 0.4's own measurement is not known.

The same was run again with d057b61f. Later commits change only `fmean` with weights, `multimode`, which models are reviewed, and what a node answers before it has joined.

| turn | build | everyday, jobs a second | interactive p99, ms | fixed with writes, jobs a second | interactive p99, ms | writes' p99, ms |
|---|---|--:|--:|--:|--:|--:|
| 1 | 171f2709 | 110 | 923 | 118.3 | 690 | 27 |
| 1 | d057b61f | 114 | 955 | 97.8 | 898 | 36 |
| 2 | 171f2709 | 97.2 | 1,061 | 108.4 | 786 | 31 |
| 2 | d057b61f | 99.9 | 1,036 | 111.9 | 723 | 55 |
| 3 | 171f2709 | 100 | 1,043 | 99.5 | 866 | 34 |
| 3 | d057b61f | 101 | 1,048 | 111.3 | 812 | 32 |

All checked answers were CPython's again, and the rates' medians lie within the old ranges. The writes' p99 has a median of 36 ms against 31, above the old range. Three runs cannot tell whether that is a cost.
