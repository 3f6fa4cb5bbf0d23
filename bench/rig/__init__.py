"""The parts of the benchmark. System tests use them too.

target.py     where the cluster is
dataset.py    the generated table, and loading it
ingest.py     live writes, and a record of what was acknowledged
users.py      the analysts who take turns
traffic.py    clients that run the mix of jobs
reference.py  the right answers, from plain CPython and without the store
checking.py   the verdict on a run's answers
alone.py      each job by itself, against CPython
counts.py     what one job costs, in counts and processor time
cold.py       jobs on a table that is not in memory
report.py     the printed tables
scorecard.py  those that set us beside the peers and the targets
small_table.py  first and later waits on a small table
"""
