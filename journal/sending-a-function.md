# Sending a function to the cluster

**Problem.** The analyst passes a function object. The cluster must get source, since it analyses the
code and takes no pickles, and errors and `explain` must show the analyst's own line numbers.

## Options

These were reasoned about, and the last was built.

- *Send the whole file.* A script's top level connects to the cluster and opens files, and a notebook
  has no file.
- *Send the top-level statements that the function depends on.* Then `LIMIT = float(sys.argv[1])` is run
  again in the cluster, and a constant that a later cell changed has its old value: a silently
  different answer from the local run.
- *Send definitions as source and everything else by its present value.* Defaults of arguments and
  plain class attributes are values too.

## What that forced

- A nested function is moved to the top level with its body's indentation unchanged, which Python
  allows, so that multi-line strings and line numbers stay as they were. Its enclosing variables become
  globals. Two closures of one factory would then share them, so the second gets a module to itself.
- Source is read when the job is sent, not when it was imported. If the file was edited in between, the
  cluster would run code that the analyst has never run. The client compiles the file, compares the
  bytecode with the function's, and asks for a reload if they differ.
- `from random import random` is a method of a hidden generator. Sent by value it would carry the
  client's seed, and the job would pass as deterministic. It is sent as an import, and refused.
- An object that is reached twice must stay one object. Packing runs once to find such objects, and again
  only if there are any.

Packing `riskiest` with its helper takes about 0.1 ms once its file has been parsed.

The later [rebuild and compare](rebuild-and-compare.md) replaced running classes and decorators again.

## Fail-over

A paused node accepts a connection and says nothing, just as a slow one does. Each attempt gets a share
of the timeout that starts at 0.6 s and doubles, and the node is told its share, so that a live one
answers with the cause before the client leaves.

The first version told a job's node the whole timeout, but waited only for the share. With two of three
nodes paused, the client kept leaving the live one before it could say that the log had no leader, and
the final error blamed a paused node. A system test caught that. Jobs now send `start_timeout` as well.
