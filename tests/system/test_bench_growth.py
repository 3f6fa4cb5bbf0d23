"""The growth benchmark, on the smallest clusters."""

import re
import subprocess
import sys

import growth
from rig.dataset import Dataset
from rig.traffic import draw_params


def test_it_counts_and_checks():
    options = "--nodes 1 3 --records 4000 --runs 1 --methods --batch batch4".split()
    jobs = ["--jobs", "league_table", "fraud_ticker"]
    printed = subprocess.check_output([sys.executable, growth.__file__, *options, *jobs], text=True)
    for job in jobs[1:]:
        (row,) = re.findall(rf"^batch4\.{job} .*", printed, re.MULTILINE)
        assert len(re.findall(r"[\d.] x(?:\d|inf)", row)) == len(growth.COLUMNS), row
    assert "jobs.run_on_holder" in printed and " of 2 interactive jobs" in printed, printed
    sent = dict(re.findall(r"sends (\S+) kB a node for each job on (\d)", printed))
    assert sent.pop("0.0") == "1" and list(sent.values()) == ["3"], printed
    assert printed.count("2 answers were checked, and 2 are CPython's") == 2, printed


def test_tables_of_both_sizes_get_the_same_dates_and_limits():
    def draw(records, seed):
        dataset = Dataset(records, 1, kind="payments")
        return draw_params("batch4.expense_claim_lines", growth.EvenRandom(seed), dataset)

    for seed in range(50):
        assert draw(1_000_000, seed) | {"account": 0} == draw(3_000_000, seed) | {"account": 0}
