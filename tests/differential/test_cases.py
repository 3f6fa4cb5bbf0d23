"""Text files in cases/, each holding jobs with their expected plans and answers.

A case is `=== title`, a job, `--- plan` with the notes that `explain` gives, and `--- answer` with
the start of CPython's answer. A title that ends in `[awkward]` runs on that table, and the others
on the benchmark's. To record the plans and answers of new cases, run this file on their files.
"""

import dataclasses
import pathlib
import pickle
import re
import sys

import harness
import pytest
import tables

CASES = pathlib.Path(__file__).parent / "cases"
PRELUDE = """\
import bisect, heapq, itertools, json, math, re, statistics
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from decimal import Decimal
"""


@dataclasses.dataclass
class Case:
    title: str
    job: str
    plan: str = ""
    answer: str = ""

    def __str__(self):
        return f"=== {self.title}\n{self.job}\n--- plan\n{self.plan}\n--- answer\n{self.answer}\n"

    def run(self):
        """Checks the job against CPython, and returns the case as it turned out."""
        source = PRELUDE + self.job
        awkward = self.title.endswith("[awkward]")
        table = tables.awkward(120) if awkward else tables.transactions(600)
        run = harness.check(source, table, cuts=(1, 20) if awkward else (5, 80))
        with harness.job_module() as module:
            exec(source, vars(module))
            answer = " ".join(run.exception[:2]) if run.exception else repr(pickle.loads(run.value))
        explained = harness.split(source, table, explain=True, piece_records=10**6).value.decode()
        notes = re.findall(r"^ +\^ (.*)$", explained, re.MULTILINE)
        plan = "\n".join(re.sub(r"line \d+: |, native code|, in Python.*", "", n) for n in notes)
        return Case(self.title, self.job, plan, re.sub(r" at 0x\w+", "", answer)[:96].rstrip())


def read_cases(path):
    for text in re.split(r"^=== ", path.read_text(), flags=re.MULTILINE)[1:]:
        title, rest = text.split("\n", 1)
        yield Case(title, *(part.strip() for part in re.split(r"^--- \w+$", rest, flags=re.M)))


@pytest.mark.parametrize(
    "case",
    [
        pytest.param(case, id=f"{path.stem}: {case.title}")
        for path in sorted(CASES.glob("*.txt"))
        for case in read_cases(path)
    ],
)
def test_case(case):
    assert str(case.run()) == str(case)


if __name__ == "__main__":
    for name in map(pathlib.Path, sys.argv[1:]):
        name.write_text("\n".join(str(case.run()) for case in read_cases(name)))
