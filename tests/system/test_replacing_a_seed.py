"""A cluster of two whose second machine, which is a seed, is replaced at a new address."""

import pytest
from local_cluster import wait_until
from test_founding import nodes  # noqa: F401


@pytest.mark.known_issue("hang-2103")
def test_the_new_machine_of_a_pair_is_admitted(nodes):  # noqa: F811
    nodes.start(0, [0, 1], "--found")
    nodes.start(1, [0, 1])
    nodes.write()
    nodes.kill(1)
    with nodes.connect(0) as db:
        wait_until(lambda: not all(node["up"] for node in db.status()["nodes"]))
    nodes.start(2, [0, 1])
    wait_until(lambda: "serving as" in nodes.log(2) or "see the cluster grow" in nodes.log(2))
    assert "serving as" in nodes.log(2)
