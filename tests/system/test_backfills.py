"""A save into a table that its job read undoes no change that was made meanwhile."""

import inspect
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import chunkwise

COLUMNS = {"name": "str", "id": "int", "amount": "float", "label": "bool?"}
KEY = ["name", "id"]


def rows(ids, amount=10.0):
    return [{"name": "ann", "id": n, "amount": amount} for n in ids]


def labelled(records):
    return [(r.name, r.id, r.amount, True) for r in records if r.id % 2 == 0]


def labelled_second(records, accounts):
    return [(r.name, r.id, r.amount, True) for r in accounts if r.id % 2 == 0]


def fixed(records):
    return [("ann", 8, 1.0, True)]


def backfill(source, target, function=labelled, params=None, mode="append", **options):
    return source.save(
        function, params, to=target.name, mode=mode, columns=list(COLUMNS), key=KEY, **options
    )


CHANGES = {
    "write": lambda table, n: table.write(rows([n], 99.0)),
    "delete": lambda table, n: table.delete([("ann", n)]),
    "load": lambda table, n: table.load(rows([n], 99.0)),
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("is_second", [False, True])
def test_only_a_change_to_one_of_its_keys_refuses_it(table, numbers, change, is_second):
    accounts = table(COLUMNS, KEY)
    snapshot = accounts.write(rows(range(100))).snapshot
    job = (numbers, accounts, labelled_second, {"accounts": accounts})
    job = job if is_second else (accounts, accounts)
    CHANGES[change](accounts, 7)
    assert backfill(*job, snapshot=snapshot) == 50

    snapshot = accounts.write(rows(range(100))).snapshot
    CHANGES[change](accounts, 8)
    before = list(accounts.scan())
    for mode in ["append", "replace"]:
        with pytest.raises(chunkwise.InvalidInput, match=r"ann., 8\) .* Nothing was saved; run"):
            backfill(*job, mode=mode, snapshot=snapshot)
    assert list(accounts.scan()) == before
    assert backfill(*job) == (49 if change == "delete" else 50)


def test_another_save_is_a_change_and_a_table_that_was_not_read_is_just_written(table, numbers):
    accounts = table(COLUMNS, KEY)
    snapshot = accounts.write(rows(range(100))).snapshot
    accounts.write(rows([8]))
    assert backfill(numbers, accounts, fixed, snapshot=snapshot) == 1
    snapshot = accounts.write(rows([9])).snapshot
    assert backfill(numbers, accounts, fixed) == 1
    with pytest.raises(chunkwise.InvalidInput, match=r"8\)"):
        backfill(accounts, accounts, snapshot=snapshot)


def test_a_detached_save_is_refused_too(shared_cluster, table, tmp_path):
    accounts = table(COLUMNS, KEY)
    snapshot = accounts.write(rows(range(10))).snapshot
    accounts.delete([("ann", 8)])
    (tmp_path / "job.py").write_text(inspect.getsource(labelled))
    saving = f"--save-as {accounts.name} --mode append --columns {','.join(COLUMNS)} --key name,id"
    options = f"--table {accounts.name} {saving} --snapshot {snapshot} --detach".split()
    job = shared_cluster.command("run", f"{tmp_path}/job.py:labelled", *options).stdout
    assert "Nothing was saved" in shared_cluster.command("result", job.strip(), check=False).stderr
    assert accounts.get(("ann", 8)) is None


def test_the_last_of_many_pages_of_changes_is_checked(table):
    accounts = table(COLUMNS, KEY)
    snapshot = accounts.write(rows([0, 600_000, 600_002])).snapshot
    accounts.load(rows(range(1, 600_000, 2)))
    assert backfill(accounts, accounts, snapshot=snapshot) == 3
    snapshot = accounts.write(rows([0])).snapshot
    accounts.load(rows([*range(1, 600_000, 2), 600_000]))
    with pytest.raises(chunkwise.InvalidInput, match=r"600000\)"):
        backfill(accounts, accounts, snapshot=snapshot)


def incremented(records):
    return [(r.name, r.id, r.amount + 1, True) for r in records if r.id % 2 == 0]


def test_racing_saves_lose_no_update_and_finish_under_ingest(shared_cluster, table):
    accounts = table(COLUMNS, KEY, rows(range(1000), 0.0))
    done = threading.Event()

    def ingest():
        own = shared_cluster.connect().table(accounts.name)
        for amount in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            own.write(rows(range(1, 1000, 50), float(amount)))

    def increment():
        own = shared_cluster.connect().table(accounts.name)
        for _ in range(5):
            while True:
                try:
                    assert backfill(own, own, incremented) == 500
                    break
                except chunkwise.InvalidInput as refusal:
                    assert int(str(refusal).split(", ")[1].split(")")[0]) % 2 == 0

    with ThreadPoolExecutor(6) as pool:
        writers = [pool.submit(ingest) for _ in range(3)]
        try:
            for saver in [pool.submit(increment) for _ in range(3)]:
                saver.result()
        finally:
            done.set()
        for writer in writers:
            writer.result()
    assert {r.amount for r in accounts.scan() if r.id % 2 == 0} == {15.0}
