"""Today's alternatives, tuned by hand for the benchmark's jobs. `compare.py` measures against them.

remote.py   starts a peer in its own process and interpreter, and talks to it
serve.py    that process
columns.py  the generated table as arrays
duck.py     DuckDB, and wide_duck.py for the wide set
native.py   hand-written parallel C++ (native.cpp)
spark.py    PySpark, running the job's own loop on each partition
"""
