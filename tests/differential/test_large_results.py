"""Large results, which leave the cluster without becoming objects in the driver."""

import pickle

import harness
import pytest
import tables

PRELUDE = """\
import collections, dataclasses, datetime, enum, typing
Pair = collections.namedtuple("Pair", "k tag")
@dataclasses.dataclass(frozen=True)
class Row:
    k: int
    tags: list
@dataclasses.dataclass(slots=True)
class Slim:
    k: int
class Side(enum.Enum):
    LEFT = 1
"""


@pytest.mark.parametrize(
    "item, is_written_directly",
    [
        ("(t.k, t.big, t.x, t.maybe, t.tag, t.note, t.flag, t.blob, t.at, t.price)", True),
        ("[t.big**3, -(t.big**2), t.tag * 200, t.blob * 300, str(t.seq)]", True),
        (
            "(t.at.date(), t.at.replace(tzinfo=None), datetime.timedelta(microseconds=t.small))",
            True,
        ),
        ("{'k': t.k, t.tag: {t.small: ()}}", True),
        ("(Pair(t.k, t.tag), Row(t.k, [t.tag]))", True),
        ("(collections.deque([t.k], 3), collections.deque(), collections.Counter(t.tag))", True),
        ("collections.OrderedDict([(t.tag, 1), (t.k, 2)])", True),
        ("Slim(t.k)", False),
        ("(Side.LEFT, t.k)", False),
    ],
)
@pytest.mark.parametrize("shape", ["[{} for t in txns]", "{{(t.seq, t.tag): {} for t in txns}}"])
def test_held_entries_keep_their_types(item, is_written_directly, shape):
    source = f"{PRELUDE}def job(txns):\n    return {shape.format(item)}\n"
    table, probe = tables.awkward(), "optimisation.pickled_rows"
    before = harness.check(source, table, cuts=[40], thresholds=[20]).probes.get(probe, 0)
    after = harness.split(source, table, threshold=20).probes.get(probe, 0)
    assert after - before == is_written_directly


@pytest.mark.parametrize(
    "extra, is_written_directly",
    [
        ("[shared, shared, (shared,), 10**30, 'é' * 40, b'', None, True, -0.0]", True),
        ("[row, row, Pair(row, shared), datetime.date.min, datetime.timedelta.min // 100]", True),
        ("datetime.datetime(2020, 1, 1, fold=1)", False),
        ("'\\ud800'", False),
        ("shared.append(shared)", False),
        ("[row, vars(row)]", False),
        ("Slim(1)", False),
        ("Side.LEFT", False),
    ],
)
def test_a_result_in_the_driver_keeps_its_types_and_aliases(extra, is_written_directly):
    source = PRELUDE + (
        "def job(txns):\n    shared = [1]\n    row = Row(1, shared)\n"
        f"    return {{'rows': [(t.at, t.price, t.tag) for t in txns], 'row': row, 0: {extra}}}\n"
    )
    table, probe = tables.awkward(), "optimisation.pickled_plainly"
    before = harness.check(source, table, cuts=[100], thresholds=[20]).probes.get(probe, 0)
    assert harness.split(source, table).probes.get(probe, 0) - before == is_written_directly


@pytest.mark.parametrize("threshold", [20, harness.NEVER_HELD])
@pytest.mark.parametrize(
    "result",
    [
        "[t for t in txns if t.txn_id % 5]",
        "{t.txn_id % 1500: (t, [t]) for t in txns}",
        "sorted(txns, key=lambda t: t.txn_id)[:900]",
    ],
)
def test_records_come_back_with_the_columns_that_the_job_never_named(result, threshold):
    table = tables.transactions()
    source = f"def job(txns):\n    return {result}\n"
    expected = eval(result, {"txns": [Row(row) for row in table.rows]})
    assert pickle.loads(harness.split(source, table, threshold=threshold).value) == expected


class Row(dict):
    __getattr__ = dict.__getitem__

    def __eq__(self, record):
        return list(vars(record).items()) == list(self.items())
