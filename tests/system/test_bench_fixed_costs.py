"""The benchmark of fixed costs, on the smallest cluster."""

import re
import subprocess
import sys

import fixed_costs


def test_it_breaks_a_job_down_and_checks_it():
    options = "--nodes 1 --users 2 --runs 1 --batch batch4 --jobs fraud_ticker".split()
    printed = subprocess.check_output([sys.executable, fixed_costs.__file__, *options], text=True)
    (row,) = re.findall(r"^batch4\.fraud_ticker (.*)", printed, re.MULTILINE)
    costs = dict(zip(fixed_costs.WAITS + fixed_costs.SPENT, map(float, row.split()), strict=True))
    assert costs["wait"] > costs["in node"] > costs["in passes"] > 0 < costs["driver"], printed
    assert "2 jobs from 2 users; 1 answers were checked, and 1 are CPython's" in printed
