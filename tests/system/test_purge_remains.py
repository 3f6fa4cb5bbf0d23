"""An erased key outside the records: as a job's parameter, or as a range's former bound."""

import pytest
from local_cluster import wait_until
from test_erasing import files_with
from test_purge_faults import QUICK, ask

import chunkwise

CARD = "4111222233334444"
LOOK_UP = chunkwise.Source("def f(t, card):\n    return sum(r.card == card for r in t)", "f")


def make_cards(db, name="cards"):
    return db.create_table(name, {"card": "str", "note": "str"}, "card")


def jobs(db):
    return [event for event in db.audit(table="cards") if event.action == "job"]


def test_a_key_that_a_job_was_given_leaves_the_audit_record(start_cluster):
    cluster = start_cluster(3, **QUICK)
    db = cluster.connect()
    cards = make_cards(db)
    cards.write([{"card": CARD, "note": ""}])
    assert cards.run(LOOK_UP, card=CARD) == 1
    wait_until(lambda: sum("audit" in p.parts for p in files_with(cluster.folder, CARD)) == 3)
    cards.delete([CARD])
    cards.purge()
    assert not files_with(cluster.folder, CARD)
    assert ask(cluster, "GET", "cards/purge")["remains"]["audit"] == ["sources"]
    assert jobs(db) and all(event.purged and event.parameters == "" for event in jobs(db))

    cards.run(LOOK_UP, card="a later one")
    wait_until(lambda: len(files_with(cluster.folder, "a later one")) >= 3)


def test_a_node_that_missed_the_purge_does_not_hand_the_parameters_back(start_cluster):
    cluster = start_cluster(3, **QUICK)
    cards = make_cards(cluster.connect())
    cards.write([{"card": "1", "note": ""}])
    cards.run(LOOK_UP, card=CARD)
    wait_until(lambda: sum("audit" in p.parts for p in files_with(cluster.folder, CARD)) == 3)
    cluster.kill(2)
    cards.purge()
    cluster.up()
    wait_until(lambda: (s := ask(cluster, "GET", "cards/purge")).get("done") and not s["away"])
    assert not files_with(cluster.folder, CARD)


def test_purging_one_table_does_not_hide_what_was_asked_of_another(start_cluster):
    cluster = start_cluster(1, **QUICK)
    db = cluster.connect()
    cards, scratch = make_cards(db), make_cards(db, "scratch")
    for table in (cards, scratch):
        table.write([{"card": "1", "note": ""}])
    source = "def f(t, other, card):\n    return sum(r.card == card for r in other)"
    scratch.run(chunkwise.Source(source, "f"), other=cards, card=CARD)
    scratch.purge()
    assert all(CARD in event.parameters for event in jobs(db)) and jobs(db)
    assert "parameters" in ask(cluster, "GET", "scratch/purge")["remains"]["audit"]
    cards.purge()
    assert not files_with(cluster.folder, CARD)


def test_purging_a_namesake_does_not_hide_what_was_asked_of_a_dropped_table(start_cluster):
    cluster = start_cluster(1, **QUICK)
    db = cluster.connect()
    make_cards(db).run(LOOK_UP, card=CARD)
    db.drop_table("cards")
    make_cards(db).purge()
    assert jobs(db) and all(CARD in event.parameters for event in jobs(db))
    assert "parameters" in ask(cluster, "GET", "cards/purge")["remains"]["audit"]


@pytest.mark.known_issue("hole-2284", raises=AssertionError)
def test_a_node_that_missed_the_purge_of_a_dropped_table_catches_up(start_cluster):
    cluster = start_cluster(3, **QUICK)
    db = cluster.connect()
    cards, later = make_cards(db), make_cards(db, "later")
    cards.run(LOOK_UP, card=CARD)
    wait_until(lambda: sum("audit" in p.parts for p in files_with(cluster.folder, CARD)) == 3)
    cluster.kill(2)
    cards.purge()
    db.drop_table("cards")
    cluster.up()
    later.purge()
    wait_until(lambda: (s := ask(cluster, "GET", "later/purge")).get("done") and not s["away"])
    assert not files_with(cluster.folder, CARD)


def cut_at_the_card(cards):
    cards.presplit([{"card": card} for card in ("1", CARD, "9")], total_bytes=1 << 50)
    cards.load([{"card": "1", "note": ""}])
    return cards.load([{"card": card, "note": "in-that-range"} for card in (CARD, "5")])


def bounds(cluster):
    return str(ask(cluster, "GET", "cards/purge")["remains"]["bounds"])


def wait_for_one_range(cluster):
    wait_until(lambda: cluster.status()["tables"][0]["ranges"] == 1, what="the merges")


def test_a_bound_is_named_for_as_long_as_files_have_it(start_cluster):
    cluster = start_cluster(1, **QUICK | {"merge_after": "8s"})
    cards = make_cards(cluster.connect())
    cut_at_the_card(cards)
    cards.delete([CARD])
    cards.purge()
    wait_for_one_range(cluster)
    assert CARD in bounds(cluster) or not files_with(cluster.folder, CARD)
    cards.purge()
    assert CARD not in bounds(cluster) and not files_with(cluster.folder, CARD)


def test_the_bound_of_keys_that_were_given_up_is_named(start_cluster):
    cluster = start_cluster(1, **QUICK | {"merge_after": "10s", "flush_interval": "200ms"})
    cards = make_cards(cluster.connect())
    loaded = cut_at_the_card(cards).snapshot
    wait_until(lambda: cluster.status()["trim_epoch"] >= loaded)
    cluster.command("down")
    for path in files_with(cluster.folder, "in-that-range"):
        path.unlink()
    cluster.up()
    wait_until(lambda: cluster.status()["ranges_lost"])
    cluster.command("give-up-ranges", "cards", "--accept-loss")
    wait_for_one_range(cluster)
    cards.purge()
    files = [path for path in files_with(cluster.folder, CARD) if path.suffix != ".log"]
    assert CARD in bounds(cluster) or not files
