"""What a purge has erased leaves a place with the backups from before it."""

from test_backups import added_by, check_restore, make_table


def test_a_backup_after_a_purge_shares_no_file_with_earlier_ones(start_cluster, tmp_path):
    cluster = start_cluster(1)
    table = make_table(cluster.connect(), ranges=1)
    place = tmp_path / "backups"
    cluster.command("backup", place)
    old = {*place.glob("*.zst"), *place.glob("*.keys")}
    table.delete([(7, 0)])
    table.purge()
    whole = added_by(cluster.command("backup", place))
    assert added_by(cluster.command("backup", place)) < whole / 10
    cluster.command("backups", "remove", place, "--keep=2")
    assert old and old.isdisjoint(place.iterdir())
    check_restore(cluster, place)
