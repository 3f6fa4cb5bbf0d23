"""Set order is part of an answer, so the reference must hash strings as the cluster does."""

import sys

import pytest


def pytest_configure():
    if sys.flags.hash_randomization:
        pytest.exit("run the tests with PYTHONHASHSEED=0, as ./dev test does", returncode=2)
