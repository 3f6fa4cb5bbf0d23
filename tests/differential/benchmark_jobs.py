"""Runs the benchmarks' jobs through the splitter, on small tables."""

import ast
import functools
import inspect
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


def shared_modules(module):
    """The sources of its package's modules that it needs, each after those that it imports."""
    found = {}
    for each in ast.parse(inspect.getsource(module)).body:
        if isinstance(each, ast.ImportFrom) and each.module.startswith("wide.batch"):
            names = [each.module, *(f"{each.module}.{alias.name}" for alias in each.names)]
            for other in filter(None, map(sys.modules.get, names)):
                found |= shared_modules(other) | {other.__name__: inspect.getsource(other)}
    return found


def names_of(batches=catalog.BATCHES):
    """With the fixed mix."""
    return [*(name for batch in batches for name in catalog.jobs_of(batch)), *JOBS]


@functools.cache
def table_of(dataset):
    records = [record for page in dataset.pages() for record in unpack(page)]
    rows = [{name: getattr(each, name) for name in dataset.columns} for each in records]
    return tables.Table(dataset.columns, data.KEY, rows)


def run(job, **options):
    """Its `probes` are of this job alone."""
    dataset = Dataset(RECORDS, 1, kind="txns" if job in JOBS else "payments")
    table, function = table_of(dataset), function_of(job)
    drawn = draw_params(job, random.Random(job), dataset)
    before = harness.split("def job(txns): pass", table).probes
    run = harness.split(
        source_of(function),
        table,
        function.__name__,
        {name: Expression(value) for name, value in drawn.items()},
        threshold=HELD_ABOVE,
        modules=shared_modules(inspect.getmodule(function)),
        **options,
    )
    run.probes = {name: count - before.get(name, 0) for name, count in run.probes.items()}
    return run
