"""Prints, as JSON, the benchmarks' jobs that each optimisation applies to, for bench/switches.py.

A cluster's processes keep their counters to themselves, so each job runs here, on a small table.
"""

import collections
import json
import sys

import benchmark_jobs

PREFIX = "optimisation."


def optimisations_of(job):
    run = benchmark_jobs.run(job, piece_records=benchmark_jobs.RECORDS // 2)
    if run.failure or run.exception:
        print(f"{job} did not finish: {run.failure or run.exception[:2]}", file=sys.stderr)
    risen = [name for name, count in run.probes.items() if count]
    return [name.removeprefix(PREFIX) for name in risen if name.startswith(PREFIX)]


def main():
    jobs_by_name = collections.defaultdict(list)
    for job in benchmark_jobs.names_of(sys.argv[1:]):
        for name in optimisations_of(job):
            jobs_by_name[name].append(job)
    json.dump(jobs_by_name, sys.stdout, indent=1, sort_keys=True)


if __name__ == "__main__":
    main()
