"""A library function that uses each item as it comes does so on the cluster too."""

import pytest
from harness import check

JOB = """
import itertools, math, random, statistics
from collections import OrderedDict, defaultdict
from statistics import fmean, geometric_mean, mode, multimode, variance

def job(txns):
    ids, draw = defaultdict(itertools.count().__next__), random.Random(1)
    {classes}

    def refilled(rows):
        pair = [None, None]
        for t in rows:
            pair[0], pair[1] = t.account % 3, t.txn_id
            yield pair

    def of(rows):
        return {call}

    return {use}, list(ids)
"""
SHOP = """class Shop:
        def __init__(self, name): self.name = name
        def __hash__(self): return ids[self.name]
        def __eq__(self, other): return self.name == other.name"""
BOX = """class Box:
        def __float__(self): return self.value

    def boxes(rows):
        box = Box()
        for t in rows:
            box.value = t.txn_id % 9 + 1.0
            yield box"""
SHOPS = "Shop(t.txn_id % 7) for t in rows if ids[str(t.account % 3)] < 99"
NOISY = "(t.txn_id + draw.gauss(0, 1) for t in rows), "
USES = {"the table": "of(txns)", "each record": "[of([t, t, first]) for t in txns]"}
ORDER_SHOWS = {
    "a pair that is filled again": ("", "list(OrderedDict(refilled(rows)).items())"),
    "lazy pairs": (
        "",
        "list(OrderedDict((getattr(t, f) for f in ('account', 'txn_id')) for t in rows).items())",
    ),
    "hashed keys": (SHOP, f"len(OrderedDict((shop, 1) for shop in ({SHOPS})))"),
    "multimode": (SHOP, f"len(multimode({SHOPS}))"),
    "mode": (SHOP, f"mode({SHOPS}).name"),
    "geometric_mean": (BOX, "geometric_mean(boxes(rows))"),
    "fsum": (BOX, "math.fsum(boxes(rows))"),
    "fmean": (BOX, "fmean(boxes(rows))"),
    "drawn weights": ("", f"fmean({NOISY}(draw.expovariate(1) for _ in range(len(rows))))"),
    "mapped weights": ("", f"fmean({NOISY}weights=map(draw.expovariate, [1] * len(rows)))"),
}


def run(classes, call, use):
    return check(JOB.format(classes=classes, call=call, use=use), cuts=[40])


@pytest.mark.parametrize("use", USES.values(), ids=USES)
@pytest.mark.parametrize("classes, call", ORDER_SHOWS.values(), ids=ORDER_SHOWS)
def test_items_are_used_as_they_come(classes, call, use):
    assert not run(f"first = txns[0]\n    {classes}", call, use).exception


@pytest.mark.parametrize(
    "call",
    [
        "list(OrderedDict((t.account, [t.txn_id]) for t in rows).items())",
        "multimode((t.account % 5, t.txn_id % 2) for t in rows)",
        "multimode(t.account for t in rows if t.txn_id < 0)",
        "geometric_mean(t.txn_id % 9 + 1 for t in rows)",
        "variance((t.amount_usd for t in rows), 3.0)",
        "fmean((t.amount_usd for t in rows), (t.txn_id % 4 for t in rows))",
        "fmean((t.amount_usd for t in rows), weights=[t.txn_id % 4 for t in rows])",
    ],
)
def test_plain_items_are_still_gathered_in_parallel(call):
    done = run("", call, "of(txns)")
    assert not done.exception and done.modes == {"parallel"}


def test_weights_are_gone_through_as_often_as_the_library_does():
    source = """
        import statistics

        class Weights:
            def __init__(self, count): self.count, self.loops = count, 0
            def __len__(self): return self.count
            def __iter__(self):
                self.loops += 1
                return iter(range(self.count))

        def job(txns):
            weights = Weights(len(txns))
            return statistics.fmean((t.amount_usd for t in txns), weights), weights.loops
    """
    assert not check(source, cuts=[40]).exception


def test_weights_that_the_data_s_generator_fills_are_too_few():
    source = """
        import statistics

        def job(txns):
            weights = []
            return statistics.fmean((weights.append(1) or t.amount_usd for t in txns), weights)
    """
    assert check(source, cuts=[40]).exception


@pytest.mark.parametrize("call", ["variance", "stdev", "pvariance", "pstdev"])
def test_a_variance_is_computed_in_its_generator_s_context(call):
    source = """
        import decimal, statistics

        def thirds(txns):
            with decimal.localcontext(prec=4):
                for t in txns:
                    yield decimal.Decimal(t.txn_id) / 3

        def job(txns):
            return statistics.CALL(thirds(txns), decimal.Decimal("30.123"))
    """
    assert not check(source.replace("CALL", call), cuts=[40]).exception


@pytest.mark.parametrize("mean", ["2", "2.5", "None", "float('inf')", "'text'"])
@pytest.mark.parametrize("count", [0, 1, 50])
@pytest.mark.parametrize("call", ["variance({}, xbar={})", "statistics.pstdev({}, {})"])
def test_a_spread_around_a_given_mean(call, count, mean):
    items = f"(t.txn_id % 7 for t in rows if t.txn_id - first.txn_id < {count})"
    run("first = txns[0]", call.format(items, mean), "of(txns)")


SPOILING = """def spoiling(rows, weights):
        for number, t in enumerate(rows):
            {}
            yield t.txn_id % 9

    def mean(rows, weights):
        return fmean(spoiling(rows, weights), weights)"""


@pytest.mark.parametrize("use", USES.values(), ids=USES)
@pytest.mark.parametrize("kind", ["list", "__import__('collections').deque"])
@pytest.mark.parametrize(
    "change",
    [
        "weights[0] += 1",
        "weights[number - 1], weights[number] = 1, (5 if number == 1 else 1)",
        "if number == 1: weights.append(1)",
    ],
)
def test_weights_that_the_data_s_generator_changes(change, kind, use):
    classes = "first = txns[0]\n    " + SPOILING.format(change)
    run(classes, f"mean(rows, {kind}([1] * len(rows)))", use)


def test_a_number_of_the_job_s_that_changes():
    classes = BOX.replace("class Box:", "class Box(__import__('numbers').Number):")
    assert not run(classes, "geometric_mean(boxes(rows))", "of(txns)").exception
