"""The jobs of random_programs.py, run over a held collection in place of the table. Half run
their loop twice, so that it starts from state that is held too.

    random_sources.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_sources.py SEED                            prints and checks one
"""

import ast
import random
import sys
import warnings

import harness
import random_programs
import soak
import tables

FIELDS = list(tables.awkward(0).columns)
TAME = ", ".join("0.5" if name == "wild" else f"r.{name}" for name in FIELDS)
CLASSES = f"""\
import dataclasses, collections
Row = collections.namedtuple("Row", {FIELDS})
Entry = dataclasses.make_dataclass("Entry", {FIELDS}, namespace={{"__module__": __name__}})
"""
# Each makes `rows`.
SOURCES = [
    *["rows = table"] * 6,
    "rows = sorted(table, key=lambda r: r.x)",
    "rows = sorted(table, key=lambda r: (r.tag, -r.small), reverse=True)",
    "rows = sorted(table, key=lambda r: r.small)[3:-2]",
    "rows = []\nfor r in table:\n    if r.small:\n        rows.append(r)",
    "rows = []\nfor r in table:\n    rows.append(r)\nrows.sort(key=lambda r: r.price)",
    "rows = []\nfor r in table:\n    rows += [r] * (r.small % 3)",
    "latest = {r.seq % 23: r for r in table}\nrows = latest.values()",
    "first = {}\nfor r in table:\n    first.setdefault((r.tag, r.small), r)\nrows = first.values()",
    f"rows = []\nfor r in table:\n    rows.append(Row({TAME}))",
    f"rows = [Entry({TAME}) for r in table]",
    "by = defaultdict(list)\nfor r in table:\n    by[r.small].append(r)\n"
    "rows = (r for group in by.values() for r in group)",
    "by = defaultdict(list)\nfor r in table:\n    by[r.tag].append(r)\n"
    "rows = [r for key in sorted(by) for r in by[key]]",
]


class LoopTwice(ast.NodeTransformer):
    def visit_For(self, loop):
        return [loop, loop] if "rows" in ast.unparse(loop.iter) else self.generic_visit(loop)


def write(seed):
    r = random.Random(seed)
    top, job = random_programs.generate(seed)[0].split("def job(txns")
    job = "def job(table" + job.replace("txns", "rows")
    if r.random() < 0.5:
        job = ast.unparse(LoopTwice().visit(ast.parse(job)))
    header, body = job.split("\n", 1)
    return f"{top}{CLASSES}{header}\n{random_programs.indent(r.choice(SOURCES))}\n{body}\n"


def check(source, seed):
    _, parameters, table = random_programs.generate(seed)
    options = dict(parameters=parameters, seed=seed)
    before = harness.split("def job(txns): pass", table).probes
    with warnings.catch_warnings(action="ignore"):
        run = harness.check(source, table, cuts=[random.Random(seed).choice([1, 5, 20])], **options)
    return "held" if run.probes.get("driver.held") != before.get("driver.held") else "in the driver"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
