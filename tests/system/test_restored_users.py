"""A restore raises no right in a live cluster, and keeps removals and revocations."""

import shutil
import time
from pathlib import Path

import pytest
from detached import ask
from scripted_issuer import Issuer
from stored_cluster import at_the_addresses

COLUMNS = {"n": "int"}


@pytest.fixture(scope="module")
def issuer():
    with Issuer() as issuer:
        yield issuer
        issuer.shutdown()


def tables_of(cluster, token):
    """Those that it may read, or None if it is refused."""
    reply = ask(cluster, 0, "GET", "/v1/tables", token=token)
    return None if "error" in reply else {table["name"] for table in reply["tables"]}


def test_a_right_that_was_lowered_stays_so(start_cluster, tmp_path):
    cluster = start_cluster(1)
    db = cluster.connect()
    db.create_table("scratch", COLUMNS, "n")
    temp = db.users.add("temp")
    db.users.add_to_group("temp", "temps")
    db.users.grant("group:temps", "read", "*")
    cluster.command("backup", tmp_path)
    db.users.grant("group:temps", "none", "*")
    db.create_table("cards", COLUMNS, "n")
    db.drop_table("scratch")
    said = cluster.command("restore", tmp_path).stderr
    assert "group:temps is left alone" in said and "read *" in said
    assert tables_of(cluster, temp) == set()


def test_an_older_backup_does_not_undo_a_newer_one(start_cluster, tmp_path):
    old, new = start_cluster(1), start_cluster(1)
    db = old.connect()
    db.create_table("t", COLUMNS, "n")
    db.users.add("ann")
    for right in "read", "none":
        db.users.grant("ann", right, "t")
        old.command("backup", tmp_path)
    new.command("restore", tmp_path)
    new.connect().drop_table("t")
    assert "ann is left alone" in new.command("restore", tmp_path, "--backup=1").stderr
    assert tables_of(new, new.connect().users.add_token("ann")) == set()


@pytest.mark.parametrize("options", [[], ["--table=lookup"]])
def test_another_clusters_users_get_nothing_of_a_live_one(start_cluster, issuer, tmp_path, options):
    test, live = start_cluster(1), start_cluster(1, **issuer.settings)
    db = test.connect()
    db.create_table("lookup", COLUMNS, "n")
    db.users.add("dev@example.com", admin=True)
    db.users.add("qa@example.com")
    db.users.add_to_group("qa@example.com", "fraud")
    for name in "qa@example.com", "group:staff":
        db.users.grant(name, "read", "*")
        db.users.grant(name, "read", "lookup")
    test.command("backup", tmp_path, *options)
    db = live.connect()
    db.create_table("cards", COLUMNS, "n")
    db.users.grant("group:fraud", "read", "cards")
    clerk = db.users.add("clerk")
    db.users.add_to_group("clerk", "staff")

    if options:
        assert "--users" in live.command("restore", tmp_path).stdout
        assert {user.name for user in db.users.list()} == {"clerk", "group:fraud"}
        db.drop_table("lookup")
    said = live.command("restore", tmp_path, *["--users"] * len(options)).stderr
    assert all(name in said for name in ("dev@example.com", "qa@example.com", "group:staff"))
    assert tables_of(live, issuer.token("dev@example.com")) is None
    assert tables_of(live, issuer.token("new@example.com", groups=["staff"])) is None
    assert tables_of(live, issuer.token("qa@example.com")) == {"lookup"}
    assert tables_of(live, clerk) == {"lookup"}


def test_another_clusters_revocation_ends_no_live_token(start_cluster, issuer, tmp_path):
    test, live = start_cluster(1), start_cluster(1, **issuer.settings)
    for cluster, table in (test, "lookup"), (live, "cards"):
        cluster.connect().create_table(table, COLUMNS, "n")
        cluster.connect().users.add("ops@example.com", admin=True)
    ops = issuer.token("ops@example.com")
    loader = ask(live, 0, "POST", "/v1/users", {"name": "loader"}, token=ops)["token"]
    users = test.connect().users
    users.revoke_token("ops@example.com", "all")
    users.add("bob")
    users.remove("bob")
    test.command("backup", tmp_path)
    said = live.command("restore", tmp_path).stderr
    assert "ops@example.com keeps their tokens" in said and "bob is removed" in said
    assert tables_of(live, loader) == set()


def test_rights_follow_a_table_to_its_new_name(start_cluster, tmp_path):
    old, new = start_cluster(1), start_cluster(1)
    db = old.connect()
    for user, table in ("ann", "cards"), ("intern", "summary"):
        db.create_table(table, COLUMNS, "n")
        db.users.add(user)
        db.users.grant(user, "read", table)
    old.command("backup", tmp_path)
    new.command("restore", tmp_path, "--table=cards", "--as=summary", "--users")
    rights = {user.name: user.rights for user in new.connect().users.list()}
    assert rights == {"ann": {"summary": "read"}, "intern": {}}


@pytest.mark.parametrize("signs_on_early", [False, True])
def test_a_new_cluster_gets_rights_accounts_and_removals(
    start_cluster, issuer, tmp_path, signs_on_early
):
    old, new = (start_cluster(1, **issuer.settings, sign_on_domains="example.com") for _ in "ab")
    db = old.connect()
    db.create_table("t", COLUMNS, "n")
    ann, gone, revoked = (issuer.token(f"{name}@example.com") for name in ("ann", "gone", "rob"))
    assert [tables_of(old, token) for token in (ann, gone, revoked)] == [set()] * 3
    db.users.grant("ann@example.com", "read", "*")
    db.users.remove("gone@example.com")
    db.users.revoke_token("rob@example.com", "all")
    old.command("backup", tmp_path)
    if signs_on_early:
        assert [tables_of(new, token) for token in (ann, gone, revoked)] == [set()] * 3
    assert new.command("restore", tmp_path).stderr == ""
    others = [issuer.token("ann@example.com", sub="another")]
    others += [issuer.token("renamed@example.com", sub="id of gone@example.com")]
    assert [tables_of(new, token) for token in (gone, revoked, *others)] == [None] * 4
    assert tables_of(new, ann) == {"t"}


def test_the_rules_hold_before_an_upgrade_is_finished(start_cluster, issuer, tmp_path):
    stored = shutil.copytree(Path(__file__).parent / "stored/0.6/cluster", tmp_path / "cluster")
    with at_the_addresses(stored) as cluster:
        cluster.settings = dict(issuer.settings, sign_on_domains="example.com")
        cluster.up()
        db = cluster.connect()
        assert cluster.status()["protocol"] == 6
        ann, gone = (issuer.token(f"{name}@example.com", groups=["g"]) for name in ("ann", "gone"))
        db.users.grant("group:g", "read", "*")
        tables = tables_of(cluster, ann)
        assert tables and tables_of(cluster, gone) == tables
        assert tables_of(cluster, issuer.token("x@other.com")) is None
        impostor = issuer.token("ann@example.com", groups=["g"], sub="another")
        assert tables_of(cluster, impostor) == tables
        assert (
            "finish-upgrade" in cluster.command("user", "bind", "reader", "1", check=False).stderr
        )
        db.users.remove("gone@example.com")
        maker = None
        for name in "abc":
            body = {"name": name, "admin": True}
            maker = ask(cluster, 0, "POST", "/v1/users", body, token=maker)["token"]
        for name in "ba":
            db.users.revoke_token(name, "all", keep_made=True)
        assert "not traced" in cluster.command("token", "list", "c").stdout
        cluster.command("backup", tmp_path / "backup")

        db.users.grant("group:g", "none", "*")
        for table in tables:
            db.drop_table(table)
        assert "group:g is left alone" in cluster.command("restore", tmp_path / "backup").stderr
        assert tables_of(cluster, ann) == set()

        cluster.command("finish-upgrade")
        assert tables_of(cluster, ann) == set()
        newer = issuer.token("ann@example.com", iat=int(time.time()) + 1, sub="another")
        assert tables_of(cluster, newer) is tables_of(cluster, impostor) is None

    new = start_cluster(1, **issuer.settings)
    new.command("restore", tmp_path / "backup")
    assert (tables_of(new, ann), tables_of(new, gone)) == (tables, None)
