"""The benchmarks' jobs come from many users."""

import subprocess
import sys
from pathlib import Path

from rig.dataset import Dataset
from rig.target import Target
from rig.traffic import Mix
from rig.users import MOST_TOKENS, Users

import chunkwise

BENCH = Path(__file__).parents[2] / "bench"


def test_users_take_turns_and_can_be_enrolled_again(start_cluster):
    target, dataset = Target(Path(start_cluster(3).folder)), Dataset(5_000, 1)
    with chunkwise.connect(target.folder) as db:
        dataset.load(db)
        Users.enrol(target, 3)
        for _ in range(MOST_TOKENS - 1):
            db.users.add_token("bench-0")
        # Two processes, whose clients each submit at least once.
        runs, _ = Mix(Users.enrol(target, 10), dataset, {"riskiest": 1}, 10, seconds=2).run()
        assert [run.error for run in runs if run.error] == []
        assert {job.user for job in db.jobs(limit=1000)} >= {f"bench-{n}" for n in range(10)}


def test_a_report_says_how_many_users_there_were_and_how_many_answers_were_checked():
    options = "--records 5000 --nodes 1 --seconds 1 --clients 2 --jobs riskiest".split()
    printed = subprocess.check_output([sys.executable, BENCH / "run.py", *options], text=True)
    assert "from 300 users; 1 answers were checked, and 1 are CPython's" in printed
    assert "all interactive" in printed
