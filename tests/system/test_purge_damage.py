"""Half-written and damaged files neither outlive a purge nor hold it up for nothing."""

import contextlib
import os
import time

from local_cluster import wait_until
from test_erasing import COLUMNS, KEY, files_with, let_segments_stick, rows, segments_with
from test_purge_faults import QUICK, ask, folder_of, is_done_by_all, leave_a_load_open, make_people


def kill_in_a_flush(cluster):
    """Returns the file that this leaves."""
    cluster.kill(0)
    partial = folder_of(cluster, 0) / "segments" / "00000000000000aa.partial~"
    partial.write_bytes(b"mia_of_people")
    return partial


def test_a_half_written_segment_behind_a_link_goes(start_cluster, tmp_path):
    cluster = start_cluster(1, **QUICK)
    people = make_people(cluster)
    wait_until(lambda: segments_with(folder_of(cluster, 0), "mia_of_people"))
    people.delete(prefix="mia_of_people")
    segments = kill_in_a_flush(cluster).parent
    segments.symlink_to(segments.rename(tmp_path / "volume"))
    cluster.up()
    assert people.purge() == [] and not files_with(tmp_path / "volume", "mia_of_people")


def test_a_purge_waits_for_a_half_written_segment_to_go(start_cluster, tmp_path, monkeypatch):
    let_segments_stick(tmp_path, monkeypatch)
    cluster = start_cluster(1, **QUICK)
    # It has no segments, so the half-written one is all that is stuck.
    people = cluster.connect().create_table("people", COLUMNS, KEY)
    (folder_of(cluster, 0) / "segments").mkdir(exist_ok=True)
    stuck = folder_of(cluster, 0) / "stuck"
    stuck.touch()
    partial = kill_in_a_flush(cluster)
    cluster.up()
    ask(cluster, "POST", "people/purge?wait=false")

    def waits_for_segments():
        state = ask(cluster, "GET", "people/purge")
        assert not state.get("done")
        return "its segments" in str(state)

    for _ in range(20):  # Any purge does for a moment.
        wait_until(waits_for_segments)
        time.sleep(0.1)
    stuck.unlink()
    assert people.purge() == [] and not partial.exists()


def test_a_damaged_part_of_another_tables_load_does_not_hold_up_a_purge(start_cluster):
    cluster = start_cluster(4, load_timeout="24h", rehome_after="1s", **QUICK)
    people, other = make_people(cluster), make_people(cluster, "other")
    people.delete(prefix="mia_of_people")
    assert "error" not in ask(cluster, "POST", "other/stage?load=7&page=0", rows(["eve_staged"]))

    def copies(node):
        return segments_with(folder_of(cluster, node), "eve_staged")

    damaged = next(filter(copies, range(1, 4)))
    cluster.kill(damaged)
    (part,) = copies(damaged)
    os.truncate(part, part.stat().st_size - 1)
    # Another node takes its place as a holder, so nothing mends its copy.
    wait_until(lambda: all(map(copies, range(4))))
    assert cluster.nodes[damaged]["address"] in people.purge()
    cluster.command("up", "--timeout=6", check=False)

    def count():
        with contextlib.suppress(OSError):
            return ask(cluster, "POST", "people/count", {}, node=damaged).get("records")

    wait_until(lambda: count() == 6 and is_done_by_all(cluster))
    assert not files_with(cluster.folder, "mia_of_people")
    assert "error" not in ask(cluster, "POST", "other/commit?load=7&pages=1")
    assert len(other) == 12


def test_a_damaged_part_of_an_earlier_load_goes_with_it(start_cluster):
    cluster = start_cluster(1, load_timeout="3min", snapshot_retention="8s", **QUICK)
    people = cluster.connect().create_table("people", COLUMNS, KEY)
    leave_a_load_open(cluster, "people")
    cluster.kill(0)
    (part,) = segments_with(folder_of(cluster, 0), "mia_of_people")
    os.truncate(part, part.stat().st_size - 1)
    cluster.up()
    assert people.purge() == [] and not files_with(cluster.folder, "mia_of_people")


def test_a_node_serves_no_request_while_it_has_a_segment_that_missed_a_purge(
    start_cluster, tmp_path, monkeypatch
):
    let_segments_stick(tmp_path, monkeypatch)
    cluster = start_cluster(scrub_interval="2s", **QUICK)
    people, folder = make_people(cluster), folder_of(cluster, 2)
    people.purge()  # So that all is flushed.
    hidden = {file: file.read_bytes() for file in segments_with(folder, "mia_of_people")}
    assert hidden
    people.delete(prefix="mia_of_people")
    people.purge()
    wait_until(lambda: is_done_by_all(cluster))

    (folder / "stuck").touch()
    for file, contents in hidden.items():
        file.write_bytes(contents)
    assert "had missed" in str(ask(cluster, "POST", "people/count", {}, node=2))
    assert not is_done_by_all(cluster)
    (folder / "stuck").unlink()
    wait_until(lambda: "records" in ask(cluster, "POST", "people/count", {}, node=2))
    assert not files_with(folder, "mia_of_people")
