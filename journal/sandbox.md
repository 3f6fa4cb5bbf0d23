# Processes for job code

## The problem

Job code may use all of Python, must reach nothing of the node's, and a small job has about 5 ms in
all. Starting CPython with its imports takes 60 to 80 ms here (a node's first job, measured).

## Decisions

Alternatives were reasoned about and not built, unless a figure is given.

- **Fork from a zygote that is a fresh exec.** Forking the node would be simpler, but the child would
  inherit the cluster's keys and other users' records, and the node has threads.
- **A driver runs one job.** Reuse would save the fork, but one job could change `math.pi` for the
  next. Spare drivers are forked when a job ends, off the next job's path. With a stub in place of the
  splitter, an empty job took 0.9 ms in the node, and each round 0.6 to 0.7 ms, on 5 local nodes.
- **Landlock and seccomp, not namespaces.** User namespaces are often switched off, and a mount
  namespace needs a tree built for it. The price: `stat` still works on any path.
- **Only Landlock's first version.** It does not govern truncation, so `open(O_RDONLY | O_TRUNC)`
  would empty a readable file. Seccomp allows `openat` only without that flag, and so no kernel
  version needs detecting.
- **RLIMIT_DATA, not RLIMIT_AS, for workers.** Address space would count mapped segments. Shared
  anonymous and stack mappings escape RLIMIT_DATA, so seccomp refuses them. Drivers map no segments,
  and get both limits. Cgroups would bound a job's sum over processes, but need delegation from the
  machine's owner.
- **Pin the libm variant by comparing, not by forcing.** Forcing the variant without FMA everywhere
  would make answers differ from a plain CPython on the same machine, which is the reference. So rounds name
  their libraries, other nodes refuse, and `portable_math` forces the variant for mixed hardware.
- **A child's standard error is a pipe** that the node reads only after a crash. The node's own log
  would let job code forge lines, and `/dev/null` would hide a failed check.

## What a fresh driver costs

With the real splitter a small job took 5 to 7 ms in the node, against 2 ms with the stub. `perf` showed
page faults as the largest cost: about 800 a job, from copy-on-write and from mapping the program's
code again. All figures are for a one-loop job on 1,000 records, on a machine whose 32 cores had a load
of about 50, so they are high.

| change | faults a job | driver's processor time | time in the node, 10th percentile |
|---|---|---|---|
| none | 796 | 8.4 ms | 5.1 ms |
| `LD_BIND_NOW` in the zygote | 753 | 8.3 ms | 5.3 ms |
| and the zygote runs a rehearsal job | 679 | 8.1 ms | 5.4 to 5.7 ms |
| and so does each spare driver, unless its job has come | 727 | 9.0 to 9.9 ms | 3.3 to 3.6 ms |

The guess that lazy imports and symbol binding were the cost was wrong: doing them in the zygote changed
little. The last row does not save the faults, it takes them before the job comes, for about 1 ms more
processor time. Only reusing drivers would save them, which would give up the isolation between jobs.

## An endless loop on a one-core node

Pieces are not interrupted, so one endless piece would hold a one-worker node until its timeout. A
piece that overruns its prediction gives up its place in the queue and runs on beside the others. A
round never has more pieces running than the node has workers, so it cannot fill those places again.
