"""The jobs that the docs show give CPython's answers, and are split as their plans say."""

import re
import textwrap

import pytest
import tables
from harness import check, split

# Their code is a client's. tests/system/test_docs.py runs the whole programs.
CLIENTS_PAGES = ("python-client", "loading", "security", "tables")
OPENING = """\
import math, statistics
from collections import Counter, defaultdict, deque
from itertools import groupby
"""
# What a fragment of a job takes for granted.
FRAGMENT = """
def job(txns, source):
    last, alerts = {{}}, Counter()
{}
    return last, alerts
"""
PARAMETERS = {"factor": 2.0, "floor": 100.0, "source": 3}
EXAMPLES = [
    pytest.param(text, id=f"{page.stem}-{number}")
    for page in sorted(tables.ROOT.glob("docs/**/*.md"))
    if page.stem not in CLIENTS_PAGES
    for number, text in enumerate(
        re.findall(r"^```python\n(.*?)^```", page.read_text(), re.S | re.M)
    )
]
# What `explain` printed on a cluster. A hundredth of its table and of `hold_above` gets its plans.
PLANS = [
    pytest.param(text, id=page.stem)
    for page in sorted(tables.ROOT.glob("docs/internals/*.md"))
    for text in re.findall(r"^```text\n(    1   def .*?)^```", page.read_text(), re.S | re.M)
]
RECORDS, HOLD_ABOVE = 20_000, 320


def call_of(function, arguments):
    parameters = {name: PARAMETERS[name] for name in arguments.split(", ")[1:]}
    return dict(function=function, parameters=parameters)


def without_figures(listing):
    listing = re.sub(
        r"^ +\^ .*(ns a record|at an estimated|allocates).*\n", "", listing, flags=re.M
    )
    return re.sub(r"\d+ entries", "entries", listing)


@pytest.mark.parametrize("text", EXAMPLES)
def test_example(text):
    if not text.startswith("def "):
        # The body of its last loop may be left out.
        ending = "    alerts[0] += 1\n" if re.search(r":\s*(#.*)?\n\Z", text) else ""
        text = FRAGMENT.format(textwrap.indent(text + ending, "    "))
    call = call_of(*re.search(r"def (\w+)\((.*)\)", text).groups())
    run = check(OPENING + text, **call, cuts=[50])
    assert run.exception is None and "sequential" not in run.modes, run.reasons


@pytest.mark.parametrize("listing", PLANS)
def test_plan(listing):
    job = "".join(line[8:] + "\n" for line in listing.splitlines() if line.lstrip()[:1] != "^")
    call = call_of(*re.findall(r"def (\w+)\((.*)\)", job)[-1])
    source = job + OPENING  # The listing's numbers start at the job.
    assert check(source, **call, cuts=[50]).exception is None
    options = dict(explain=True, threshold=HOLD_ABOVE, piece_records=RECORDS // 10)
    explained = split(source, tables.transactions(RECORDS), **call, **options).value.decode()
    shown = re.search(r"job.py\n\n(.*)\n\| runs on", explained, re.S)[1]
    assert without_figures(shown) == without_figures(listing)
