"""Reads a file of notebooks. Each begins with `=== name: outcome`, and `#%%` starts a new cell.

The outcome is `parallel`, `same` or `raises`, all with this Python's answer, or `refused TEXT`.
After `from 3.N` it holds from that version on, and earlier ones must get their own answer.
So may a cluster that has this Python.
"""

import functools
import re
import sys
from pathlib import Path

import pytest

import chunkwise


def read(name):
    text = (Path(__file__).parent / name).read_text()
    found = re.findall(r"^=== (\w+): (.*)\n((?:(?!===).*\n)*)", text, re.MULTILINE)
    return [pytest.param(outcome, cells.split("#%%\n"), id=name) for name, outcome, cells in found]


def check(notebook, outcome, cells):
    for cell in cells:
        notebook.run(cell)
    since, kind, text = re.fullmatch(r"(?:from 3\.(\d+) )?(\w+) ?(.*)", outcome).groups()
    applies = sys.version_info.minor >= int(since or 0)
    if applies and kind == "refused":
        always = functools.partial(pytest.raises, chunkwise.Refused)
        with (notebook.refused_if_bare if since else always)(match=re.escape(text)):
            notebook.compare()
        return
    modes = notebook.compare()
    assert since or kind == "raises" or not notebook.raised
    assert not (applies and kind == "parallel") or modes == {"parallel"}
