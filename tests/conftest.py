import os
import sys

import pytest
from own_network import enter_own_network, may_have_own_network
from xdist.scheduler import LoadScheduling


def pytest_configure():
    if build := os.environ.get("CHUNKWISE_BUILD"):
        os.environ["CHUNKWISE_BIN"] = os.path.join(build, "bin", "chunkwise")
    # Set order is part of an answer, so the reference must hash strings as the cluster does.
    if sys.flags.hash_randomization:
        pytest.exit("run the tests with PYTHONHASHSEED=0, as ./dev test does", returncode=2)
    # Other users share the machine's ports, which `chunkwise up` and `free_ports` keep apart.
    if may_have_own_network():
        enter_own_network()


class InTurns(LoadScheduling):
    """Xdist hands out long runs of neighbouring tests, which leaves slow files to one process."""

    def _send_tests(self, node, count):
        # A process needs to know its next test, or that there is none, before it runs one.
        super()._send_tests(node, min(count, 2 - len(self.node2pending[node])))


def pytest_xdist_make_scheduler(config, log):
    return InTurns(config, log)


# Differential cases that are right, but do not split with the `sum` of 3.12.
UNSPLIT = """exception_inside_a_consumer helper_that_may_leave_a_local_unbound
    key_with_a_generator_beside_a_try key_with_a_generator_in_a_try loop_over_a_sorted_list
    recursion_with_a_generator_in_a_try""".split()


def pytest_itemcollected(item):
    test, _, case = item.name.removesuffix("]").partition("[")
    is_of_plans = test in ("test_splits", "test_stays_in_the_cluster")
    if is_of_plans and case in UNSPLIT and sys.version_info >= (3, 12):
        item.add_marker(pytest.mark.known_issue("hang-newer-sum", raises=AssertionError))


def pytest_collection_modifyitems(items):
    """`known_issue(name)` marks a test that shows an open bug of docs/known-issues.md.

    It must fail, so that a fix shows, unless `race=True` says that it cannot force its race.
    With `raises`, any other exception fails the test."""
    for item in items:
        for issue in item.iter_markers("known_issue"):
            strict = not issue.kwargs.get("race", False)
            raises = issue.kwargs.get("raises")
            item.add_marker(pytest.mark.xfail(reason=issue.args[0], strict=strict, raises=raises))
