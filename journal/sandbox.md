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

## An endless loop on a one-core node

Pieces are not interrupted, so one endless piece would hold a one-worker node until its timeout. A
piece that overruns its prediction gives up its place in the queue and runs on beside the others. A
round never has more pieces running than the node has workers, so it cannot fill those places again.
