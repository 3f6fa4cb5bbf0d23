"""What should hold, and does not yet: see docs/known-issues.md."""


import pytest

import chunkwise


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="1G", hold_above=100)
    cluster.connect().create_table("t", {"n": "int"}, "n").write({"n": n} for n in range(2000))
    return cluster


def is_accepted(cluster, token):
    try:
        with chunkwise.connect(cluster.folder, token=token) as db:
            db.tables()
    except chunkwise.Denied:
        return False
    return True


@pytest.mark.known_issue("hole-1023", raises=AssertionError)
def test_a_revoked_token_leaves_no_access_through_one_that_it_made(cluster):
    users = cluster.connect().users
    with chunkwise.connect(cluster.folder, token=users.add("ann")) as ann:
        (leaked,) = ann.users.list()[0].tokens
        made = ann.users.add_token("ann", "spare")
    users.revoke_token("ann", leaked["id"])
    assert not is_accepted(cluster, made)
