"""The benchmark for a cluster of separate machines. See docs/internals/benchmark.md.

Each machine runs its part of one plan by the wall clock, and none talks to another but through the
cluster. Their logs are then put in one folder.

plan.py     the phases of a run
logbook.py  what the machines write down
load.py     the table, loaded by many machines at once
drive.py    one process's share of the jobs and writes
tend.py     beside each node: its costs, and the faults that it is to suffer
report.py   waits and faults
costs.py    what each role sends and spends
tails.py    when the nodes of each round finished, and why some were last
verify.py   answers against exact_answers
plots.py    the figures in the docs
"""
