"""A short run of the recorder, the nemesis and the checker on real processes."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import chunkwise

from . import checker, jobs, nemesis, record, recorder

FAULTS = ("kill_leader", "pause", "reboot_all", "old_disk", "empty_disk", "corrupt_disk")


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("history")
    options = recorder.Options(
        seconds=40,
        processes=2,
        records=4000,
        tide_seconds=20,
        users=3,
        backfillers=1,
        retention_seconds=nemesis.RETENTION_SECONDS,
    )
    with nemesis.LocalCluster(folder / "cluster", nodes=4) as cluster:
        faults = nemesis.Nemesis(cluster, options.seed, FAULTS, longest=3)
        recorder.record(cluster.for_clients(), folder / "record", options, faults)
    return folder / "record"


# One test, as the fixture is costly and tests are spread over several processes.
def test_the_promises_hold_under_faults_and_a_doctored_record_fails(folder):
    report = checker.check(record.read(folder), processes=2)
    assert not report.violations, f"{folder}\n{report}"
    figures = report.figures
    assert figures["faults"] and figures["ranges"]["most at once"] > 3, str(report)
    assert figures["batches"]["acknowledged: write"] > 50, str(report)
    for kind in "get", "scan", "job":
        assert figures["reads"][f"{kind}: exact"] > len(jobs.PARAMETERS), str(report)
    assert len(figures["jobs by user"]) == 3, str(report)
    assert figures["back-fills"]["backfill: done"], str(report)
    assert figures["back-fills"]["audit: done"], str(report)

    ops = record.read(folder)
    write = next(
        op for op in ops if op["kind"] == "write" and op.get("closing") and "snapshot" in op
    )
    del write["snapshot"]
    write.update(error="Unavailable", message="no node answered")
    rules = {violation.rule for violation in checker.check(ops, processes=2).violations}
    assert {"job_answer", "scan_answer"} <= rules


def test_state_that_stays_in_the_cluster_is_exact_while_links_are_cut(tmp_path):
    links = "ip link add type bridge && ip link add type veth"
    if subprocess.run(["unshare", "-n", "sh", "-c", links]).returncode:
        pytest.skip("this user cannot make a network")
    # In a process of its own, since that moves to the new network.
    line = [sys.executable, "-m", "history", "local", tmp_path, "--set=hold_above=50", "--nodes=4"]
    line += ["--seconds=20", "--processes=2", "--records=2000", "--settled-records=2000"]
    line += ["--faults", "cut_leader", "cut_one_way", "cut_between_two"]
    paths = [Path(__file__).parents[1], Path(chunkwise.__file__).parents[1]]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(map(str, paths))}
    assert subprocess.run(line, env=environment).returncode == 0
    ops = record.read(tmp_path / "record")
    assert any(op["kind"] == "fault" for op in ops)
    assert any(op.get("collections") for op in ops)


def test_jobs_that_go_on_from_checkpoints_are_exact(tmp_path):
    options = recorder.Options(
        seconds=25, processes=2, records=2000, settled_records=2000, save_share=0.1
    )
    settings = ("checkpoint_interval=0s", "hold_above=50")
    with nemesis.LocalCluster(tmp_path / "cluster", 4, settings) as cluster:
        kinds = ("kill", "pause", *nemesis.PLANNED_FAULTS)
        faults = nemesis.Nemesis(cluster, options.seed, kinds, longest=3)
        recorder.record(cluster.for_clients(), tmp_path / "record", options, faults)
    ops = record.read(tmp_path / "record")
    report = checker.check(ops, processes=2)
    assert not report.violations, f"{tmp_path}\n{report}"
    assert report.figures["faults"], str(report)
    assert any("checkpoint.part_copied" in str(op) for op in ops if op["kind"] == "paths")


def test_detached_jobs_outlive_their_nodes(tmp_path):
    options = recorder.Options(
        seconds=15, processes=3, records=1000, pause=0.1, detach_share=1, pick_up_after=3
    )
    with nemesis.LocalCluster(tmp_path / "cluster", nodes=3) as cluster:
        faults = nemesis.Nemesis(cluster, options.seed, ("kill",), longest=3)
        recorder.record(cluster.for_clients(), tmp_path / "record", options, faults)
    report = checker.check(record.read(tmp_path / "record"), processes=1)
    assert not report.violations, f"{tmp_path}\n{report}"
    assert report.figures["faults"], str(report)
    assert report.figures["reads"]["jobs picked up after detaching"], str(report)


def test_changes_are_made_once_under_faults_and_lost_replies(tmp_path):
    options = recorder.Options(seconds=25, processes=1, records=1000, pause=0.2, stewards=3)
    with nemesis.LocalCluster(tmp_path / "cluster", nodes=3) as cluster:
        faults = nemesis.Nemesis(cluster, options.seed, ("kill_leader", "pause"), longest=3)
        recorder.record(cluster.for_clients(), tmp_path / "record", options, faults)
    report = checker.check(record.read(tmp_path / "record"), processes=1)
    assert not report.violations, f"{tmp_path}\n{report}"
    assert report.figures["faults"], str(report)
    for done in "made, saved to, altered and dropped", "records expired":
        assert report.figures["tables"][done], str(report)


def test_updates_tags_and_erasing_hold_under_faults_and_a_doctored_record_fails(tmp_path):
    options = recorder.Options(seconds=25, processes=1, records=1000, pause=0.1, curator=1)
    with nemesis.LocalCluster(tmp_path / "cluster", nodes=4) as cluster:
        faults = nemesis.Nemesis(cluster, options.seed, FAULTS, longest=3)
        recorder.record(cluster.for_clients(), tmp_path / "record", options, faults)
    report = checker.check(record.read(tmp_path / "record"), processes=1)
    assert not report.violations, f"{tmp_path}\n{report}"
    for action in "update", "erase", "tag", "read", "purge":
        assert report.figures["curation"][f"{action}: done"], str(report)

    ops = [op for op in record.read(tmp_path / "record") if op.get("action") != "update"]
    assert {each.rule for each in checker.check(ops, processes=1).violations} == {"curation"}


def test_counts_heads_samples_and_failing_records_are_exact_under_faults(tmp_path):
    options = recorder.Options(
        seconds=20, processes=1, records=1000, settled_records=2000, pause=0.1, explorers=3
    )
    with nemesis.LocalCluster(tmp_path / "cluster", nodes=4) as cluster:
        faults = nemesis.Nemesis(cluster, options.seed, FAULTS, longest=3)
        recorder.record(cluster.for_clients(), tmp_path / "record", options, faults)
    report = checker.check(record.read(tmp_path / "record"), processes=1)
    assert not report.violations, f"{tmp_path}\n{report}"
    figures = report.figures
    assert figures["faults"] and figures["exceptions"]["with their record"], str(report)
    assert figures["reads"]["count: exact"] and figures["reads"]["head: exact"], str(report)
    assert figures["samples"].keys() == {"count", "head", "scan", "job"}, str(report)


@pytest.mark.parametrize("fault", nemesis.FURTHER_FAULTS)
def test_rights_and_backups_hold_while_nodes_drain_and_disks_fill(tmp_path, fault):
    if fault == "full_disk":
        if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", tmp_path]).returncode:
            pytest.skip("this user cannot mount a small file system")
        subprocess.run(["umount", tmp_path], check=True)
    options = recorder.Options(seconds=15, processes=1, records=1000, pause=0.2, keepers=1)
    with nemesis.LocalCluster(tmp_path / "cluster", nodes=4) as cluster:
        faults = nemesis.Nemesis(cluster, options.seed, (fault,), longest=4)
        recorder.record(cluster.for_clients(), tmp_path / "record", options, faults)
    report = checker.check(record.read(tmp_path / "record"), processes=1)
    assert not report.violations, f"{tmp_path}\n{report}"
    assert report.figures["faults"], str(report)
    assert report.figures["tables"]["backed up and restored"], str(report)
