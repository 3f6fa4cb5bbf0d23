"""A short run of the recorder, the nemesis and the checker on real processes."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import chunkwise

from . import checker, jobs, nemesis, record, recorder

FAULTS = ("kill_leader", "pause", "reboot_all", "old_disk", "empty_disk", "corrupt_disk")


def checked_run(folder, options, faults, is_enough, nodes=4, settings=(), longest=3):
    """Returns the record and its figures. A slow machine makes the run longer, and no thinner."""
    with nemesis.LocalCluster(folder / "cluster", nodes, settings) as cluster:
        disturb = nemesis.Nemesis(cluster, options.seed, faults, longest=longest)
        recorder.record(cluster.for_clients(), folder / "record", options, disturb, is_enough)
    report = checker.check(record.read(folder / "record"), processes=min(options.processes, 2))
    assert not report.violations, f"{folder}\n{report}"
    assert report.figures["faults"] and is_enough(report.figures), str(report)
    return record.read(folder / "record"), report.figures


def test_the_promises_hold_under_faults_and_a_doctored_record_fails(tmp_path):
    options = recorder.Options(
        seconds=40,
        processes=2,
        records=4000,
        tide_seconds=20,
        users=3,
        backfillers=1,
        retention_seconds=nemesis.RETENTION_SECONDS,
    )

    def is_enough(figures):
        exact = min(figures["reads"][f"{kind}: exact"] for kind in ("get", "scan", "job"))
        return (
            figures["ranges"]["most at once"] > 3
            and figures["batches"]["acknowledged: write"] > 50
            and exact > len(jobs.PARAMETERS)
            and len(figures["jobs by user"]) == 3
            and figures["back-fills"]["backfill: done"]
            and figures["back-fills"]["audit: done"]
        )

    ops, _ = checked_run(tmp_path, options, FAULTS, is_enough)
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

    def is_enough(figures):
        return figures["rare paths, at least"]["checkpoint.part_copied"]

    kinds = ("kill", "pause", *nemesis.PLANNED_FAULTS)
    settings = ("checkpoint_interval=0s", "hold_above=50")
    checked_run(tmp_path, options, kinds, is_enough, settings=settings)


def test_detached_jobs_outlive_their_nodes(tmp_path):
    options = recorder.Options(
        seconds=15, processes=3, records=1000, pause=0.1, detach_share=1, pick_up_after=3
    )

    def is_enough(figures):
        return figures["reads"]["jobs picked up after detaching"]

    checked_run(tmp_path, options, ("kill",), is_enough, nodes=3)


def test_changes_are_made_once_under_faults_and_lost_replies(tmp_path):
    options = recorder.Options(seconds=25, processes=1, records=1000, pause=0.2, stewards=3)

    def is_enough(figures):
        tables = figures["tables"]
        return tables["made, saved to, altered and dropped"] and tables["records expired"]

    checked_run(tmp_path, options, ("kill_leader", "pause"), is_enough, nodes=3)


def test_updates_tags_and_erasing_hold_under_faults_and_a_doctored_record_fails(tmp_path):
    options = recorder.Options(seconds=25, processes=1, records=1000, pause=0.1, curator=1)

    def is_enough(figures):
        actions = "update", "erase", "tag", "read"
        return all(figures["curation"][f"{action}: done"] for action in actions)

    ops, figures = checked_run(tmp_path, options, FAULTS, is_enough)
    assert figures["curation"]["purge: done"]  # At the latest, that of the closing round.

    ops = [op for op in ops if op.get("action") != "update"]
    assert {each.rule for each in checker.check(ops, processes=1).violations} == {"curation"}


def test_counts_heads_samples_and_failing_records_are_exact_under_faults(tmp_path):
    options = recorder.Options(
        seconds=20, processes=1, records=1000, settled_records=2000, pause=0.1, explorers=3
    )

    def is_enough(figures):
        return (
            figures["exceptions"]["with their record"]
            and figures["reads"]["count: exact"]
            and figures["reads"]["head: exact"]
            and figures["samples"].keys() == {"count", "head", "scan", "job"}
        )

    checked_run(tmp_path, options, FAULTS, is_enough)


@pytest.mark.parametrize("fault", nemesis.FURTHER_FAULTS)
def test_rights_and_backups_hold_while_nodes_drain_and_disks_fill(tmp_path, fault):
    if fault == "full_disk":
        if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", tmp_path]).returncode:
            pytest.skip("this user cannot mount a small file system")
        subprocess.run(["umount", tmp_path], check=True)
    options = recorder.Options(seconds=15, processes=1, records=1000, pause=0.2, keepers=1)

    def is_enough(figures):
        return figures["tables"]["backed up and restored"]

    checked_run(tmp_path, options, (fault,), is_enough, longest=4)
