"""The jobs that the docs show give CPython's answers, and are split."""

import re
import textwrap

import pytest
import tables
from harness import check

# Their code is a client's. tests/system/test_docs.py runs the whole programs.
CLIENTS_PAGES = ("python-client", "loading", "security", "tables")
OPENING = "import statistics\nfrom collections import Counter, defaultdict, deque\n"
# What a fragment of a job takes for granted.
FRAGMENT = """
def job(txns, source):
    last, alerts = {{}}, Counter()
{}
    return last, alerts
"""
PARAMETERS = {"factor": 2.0, "source": 3}
EXAMPLES = [
    pytest.param(text, id=f"{page.stem}-{number}")
    for page in sorted(tables.ROOT.glob("docs/**/*.md"))
    if page.stem not in CLIENTS_PAGES
    for number, text in enumerate(
        re.findall(r"^```python\n(.*?)^```", page.read_text(), re.S | re.M)
    )
]


@pytest.mark.parametrize("text", EXAMPLES)
def test_example(text):
    if not text.startswith("def "):
        # The body of its last loop may be left out.
        ending = "    alerts[0] += 1\n" if re.search(r":\s*(#.*)?\n\Z", text) else ""
        text = FRAGMENT.format(textwrap.indent(text + ending, "    "))
    function, arguments = re.search(r"def (\w+)\((.*)\)", text).groups()
    parameters = {name: PARAMETERS[name] for name in arguments.split(", ")[1:]}
    run = check(OPENING + text, function=function, parameters=parameters, cuts=[50])
    assert run.exception is None and "sequential" not in run.modes, run.reasons
