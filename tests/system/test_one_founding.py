"""Machines that are set up again found no second cluster, and a cluster is new only once."""

import shutil

import pytest
from local_cluster import wait_until
from operated_cluster import OperatedCluster

import chunkwise


@pytest.fixture
def cluster(tmp_path):
    made = OperatedCluster(tmp_path, 5)
    yield made
    made.close()


def make_table(cluster, *nodes, number=1, timeout=60):
    with cluster.connect(*nodes) as db:
        table = db.create_table("t", {"id": "int"}, "id", exist_ok=True, timeout=timeout)
        table.write([{"id": number}])


def ids(db):
    return [record.id for record in db.table("t").scan()]


def set_up_again(cluster, *nodes):
    for node in nodes:
        shutil.rmtree(cluster.disk(node))
    cluster.start(*nodes, founder=0)


def test_seeds_that_have_left_join_the_living_cluster_again(cluster):
    cluster.seeds = cluster.addresses[:2]
    cluster.start(*range(5), founder=0)
    cluster.settle()
    make_table(cluster)
    for seed in 0, 1:
        cluster.power_off(seed)
        cluster.drain(seed)
    set_up_again(cluster, 1, 0)
    make_table(cluster, 0, number=2)
    with cluster.connect(3) as db:
        assert ids(db) == [1, 2]


def test_two_seeds_that_are_set_up_again_wait_for_the_third(cluster):
    cluster.start(0, 1, 2, founder=0)
    cluster.settle()
    make_table(cluster)
    cluster.power_off(0, 1, 2)
    set_up_again(cluster, 0, 1)
    wait_until(lambda: len(cluster.status().get("nodes", [])) == 2)
    with pytest.raises(chunkwise.Unavailable, match=f"Start {cluster.addresses[2]}"):
        make_table(cluster, 0, 1, timeout=2)


def test_a_client_keeps_to_its_founding_when_all_machines_are_set_up_again(cluster):
    cluster.start(0, 1, 2, founder=0)
    cluster.settle()
    make_table(cluster)
    first = cluster.status()["cluster"]
    with cluster.connect() as db:
        cluster.power_off(0, 1, 2)
        set_up_again(cluster, 0, 1, 2)
        make_table(cluster, number=2)
        assert cluster.status()["cluster"] != first
        with pytest.raises(chunkwise.Unavailable, match="another cluster"):
            db.create_table("u", {"id": "int"}, "id", timeout=2)
    with cluster.connect() as db:
        assert [table.name for table in db.tables()] == ["t"]


def test_a_cluster_without_its_seeds_or_any_table_is_not_new(cluster, tmp_path):
    cluster.start(*range(5), founder=0)
    cluster.settle()
    make_table(cluster)
    cluster.run(f"backup {tmp_path / 'place'}")
    for seed in 1, 2:
        cluster.drain(seed)
        cluster.power_off(seed)
    cluster.run("drop t")
    cluster.run(f"restore {tmp_path / 'place'}")
    with cluster.connect() as db:
        assert ids(db) == [1]
