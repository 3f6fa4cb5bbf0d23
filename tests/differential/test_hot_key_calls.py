"""What a hot key's records hand to the loop's other state is as it was at the time."""

import textwrap

import pytest
import tables
from harness import check

JOB = """\
from collections import Counter
def job(txns):
    held, out, totals = {}, [], Counter()
    for t in txns:
        counts = held.setdefault(t.k, Counter())
        if t.flag:
            del counts[t.seq %% 13]
        else:
            counts[t.seq %% 13] += 1
%s
    return out, totals
"""


@pytest.mark.parametrize(
    "use",
    [
        "out.extend(counts)",
        "totals.update(counts)",
        "row = [counts[3]]\nout.extend(row)\nrow.extend(range(t.small))\nout.extend(row)",
        "row = []\nfor i in range(t.small):\n    row.append(counts[i])\n    out.extend(row)",
    ],
)
def test_an_argument_that_changes_afterwards(use):
    check(JOB % textwrap.indent(use, " " * 8), tables.awkward(), cuts=[7], thresholds=[0])
