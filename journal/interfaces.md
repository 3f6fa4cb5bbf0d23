# Timing each way in and out

`bench/interfaces.py` times Python, the command line and HTTP on a table of eight columns. The first run was on
processors shared with builds and the later ones on 12 reserved threads, so only large differences count.

| records a second | first run | after |
|---|---|---|
| write a DataFrame | 41,000 | 900,000 |
| load a DataFrame | 104,000 | 1,030,000 |
| scan in Python | 368,000; then 281,000 on the reserved threads | 480,000 |

- **DataFrames were the slowest way in**, slower than JSON. A timestamp or a nullable integer column went through Python
  a value at a time. They are now converted as arrays, and fall back only to name a bad value. So are Arrow's.
- **Scans** built each page as a list. Yielding records one at a time helped, probably by sparing the garbage collector.
- **A command takes 20 to 30 ms**, nearly all before `main`: page faults and the dynamic linker. Not fixed.
- **Loading a CSV** runs at 930,000 records a second, and reads the file twice. Not profiled.

The job book, the audit record and the metrics did not change a small job's median that could be seen on a busy
machine: 4.6, 4.1 and 4.2 ms before, and 3.8, 4.6 and 4.0 ms after, run alternately.
