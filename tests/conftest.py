"""Set order is part of an answer, so the reference must hash strings as the cluster does."""

import os
import sys

import pytest


def pytest_configure():
    if build := os.environ.get("CHUNKWISE_BUILD"):
        os.environ["CHUNKWISE_BIN"] = os.path.join(build, "bin", "chunkwise")
    if sys.flags.hash_randomization:
        pytest.exit("run the tests with PYTHONHASHSEED=0, as ./dev test does", returncode=2)
