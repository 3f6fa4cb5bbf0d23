"""Prints, as JSON, the benchmarks' jobs that each optimisation applies to, for bench/switches.py.

A cluster's processes keep their counters to themselves, so each job runs here, on a small table.
"""

import ast
import collections
import inspect
import json
import random
import sys

import harness
import tables

sys.path.insert(0, str(tables.ROOT / "bench"))

from chunkwise.records import unpack  # noqa: E402
from rig.dataset import Dataset  # noqa: E402
from rig.traffic import JOBS, draw_params, function_of  # noqa: E402
from wide import catalog  # noqa: E402
from workload import data  # noqa: E402

RECORDS = 12_000
HELD_ABOVE = 300
PREFIX = "optimisation."


class Expression:
    """A parameter that can be read whatever the job's module imports."""

    def __init__(self, value):
        self.value = value

    def __repr__(self):
        modules = "__import__('datetime'), __import__('decimal').Decimal"
        return f"(lambda datetime, Decimal: {self.value!r})({modules})"


def source_of(function):
    """Its module without the functions that nothing names, which are the other jobs."""
    tree = ast.parse(inspect.getsource(inspect.getmodule(function)))
    named = {node.id for node in ast.walk(tree) if isinstance(node, ast.Name)} | {function.__name__}
    tree.body = [s for s in tree.body if not isinstance(s, ast.FunctionDef) or s.name in named]
    return ast.unparse(tree)


def optimisations_of(job, dataset, table):
    function = function_of(job)
    drawn = draw_params(job, random.Random(job), dataset)
    before = harness.split("def job(txns): pass", table).probes
    run = harness.split(
        source_of(function),
        table,
        function.__name__,
        {name: Expression(value) for name, value in drawn.items()},
        piece_records=RECORDS // 2,
        threshold=HELD_ABOVE,
    )
    if run.failure or run.exception:
        print(f"{job} did not finish: {run.failure or run.exception[:2]}", file=sys.stderr)
    risen = [name for name, count in run.probes.items() if count > before.get(name, 0)]
    return [name.removeprefix(PREFIX) for name in risen if name.startswith(PREFIX)]


def main():
    jobs_by_name = collections.defaultdict(list)
    for kind, jobs in ("payments", catalog.select(sys.argv[1:])), ("txns", JOBS):
        dataset = Dataset(RECORDS, 1, kind=kind)
        records = [record for page in dataset.pages() for record in unpack(page)]
        rows = [{name: getattr(each, name) for name in dataset.columns} for each in records]
        table = tables.Table(dataset.columns, data.KEY, rows)
        for job in jobs:
            for name in optimisations_of(job, dataset, table):
                jobs_by_name[name].append(job)
    json.dump(jobs_by_name, sys.stdout, indent=1, sort_keys=True)


if __name__ == "__main__":
    main()
