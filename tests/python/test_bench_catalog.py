"""A batch of the wide set that is held back stays unopened until it is named for scoring."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

PRINT_JOBS = """
import argparse
from wide import catalog
parser = argparse.ArgumentParser()
catalog.add_options(parser)
options = parser.parse_args()
print(*catalog.select(options.batch, options.jobs, options.score))
"""


@pytest.fixture
def python(tmp_path):
    """Runs beside a catalog with one open batch, and one that says when it is opened."""
    wide = Path(__file__).parents[2] / "bench/wide"
    shutil.copytree(
        wide, tmp_path / "wide", ignore=lambda _, names: [n for n in names if (wide / n).is_dir()]
    )
    jobs = "from wide.job import Job\nJOBS = [Job(len, dict, (1, 1, 1), False, True)]\n"
    for batch, mark, more in ("open", "", ""), ("secret", "HELD_BACK = True", "print('opened')"):
        (folder := tmp_path / "wide" / batch).mkdir()
        (folder / "__init__.py").write_text(mark)
        (folder / "some_twins.py").write_text(jobs + more)
    return lambda *line: subprocess.run(
        [sys.executable, "-c", *line], cwd=tmp_path, capture_output=True, text=True
    )


def test_it_is_left_out_by_default(python):
    assert python(PRINT_JOBS).stdout == "open.len\n"


def test_it_cannot_be_tuned_on(python):
    assert "invalid choice: 'secret'" in python(PRINT_JOBS, "--batch", "secret").stderr
    refused = python("from wide import catalog; catalog.select(['secret'])")
    assert "secret is held back" in refused.stderr and not refused.stdout


def test_it_runs_by_itself_when_it_is_scored(python):
    assert python(PRINT_JOBS, "--score", "secret").stdout == "opened\nsecret.len\n"
