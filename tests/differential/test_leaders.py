"""Int sums of which the job takes only the greatest few, so that the rest are dropped."""

import pickle
import random
from collections import Counter

import pytest
from harness import RUNNER, check, split
from tables import Table

KEPT = "only the leaders were replayed"
HIDDEN = "small groups were hidden"
RERUN = "hidden groups might have led"
WHOLE = "whole groups were dropped"


def table(shops):
    rng = random.Random(len(shops))
    rows = [
        dict(id=i // 3 + i // 50, n=i, shop=shop, tag=rng.choice(["a", None]), x=rng.randint(-2, 9))
        for i, shop in enumerate(shops)
    ]
    return Table(dict(id="int", n="int", shop="int", tag="str?", x="int"), ("id", "n"), rows)


def skewed(count, seed=1):
    rng = random.Random(seed)
    return [rng.randrange(3) if rng.random() < 0.7 else rng.randrange(300) for _ in range(count)]


SKEWED = table(skewed(1500))
HELPERS = """
        FEW = 3
        def top_pairs(pairs, n):
            return heapq.nsmallest(n, pairs, key=lambda pair: (-pair[1], pair[0]))
        def top(counts, n=2):
            ranked = top_pairs(counts.items(), n)
            return [(key, total) for key, total in ranked]
        def count(rows):
            totals = {}
            for t in rows:
                totals[t.shop] = totals.get(t.shop, 0) + 1
            return totals
        def counter(rows):
            return Counter(t.shop for t in rows)
        def longer(counts, n):
            n += 40
            return counts.most_common(n)
        def keep(counts, kept):
            kept.append(counts)
            return counts.most_common(1), kept
        def ask(counts, key):
            return key(299)
"""
PATCHED = """
        def patched(counts, n):
            Counter.most_common, old = (lambda self, n: len(self)), Counter.most_common
            try:
                return counts.most_common(n)
            finally:
                Counter.most_common = old
"""


def job(use, update="c[t.shop] += 1", start="Counter()"):
    return f"""
        import heapq, operator
        from collections import Counter, defaultdict
{HELPERS}
        def job(txns, k=3):
            c = {start}
            for t in txns:
                {update}
            return {use}
    """


def probes(source, records=SKEWED):
    """Those that one more run passes, once the answer has been checked."""
    before = Counter(check(source, records, cuts=(40, 500)).probes)
    return Counter(split(source, records, piece_records=500, threshold=300).probes) - before


@pytest.mark.parametrize(
    "source",
    [
        job("c.most_common(k)"),
        job("c.most_common(2) if c else None", "c[t.shop] += t.x"),
        job("max(c, key=c.get), c.most_common(k)"),
        job("sorted(c, key=c.get, reverse=True)[:k]", start="defaultdict(float)"),
        job("sorted(c.items(), key=lambda e: (-e[1], -e[0]))[:k]", start="defaultdict(int)"),
        job(
            "heapq.nlargest(k, c.items(), key=operator.itemgetter(1))",
            "c[t.shop] = c.get(t.shop, 7) + 1",
            "{}",
        ),
        job("Counter(t.shop for t in txns).most_common(k)", "pass"),
        job("top(c), top(n=FEW, counts=c)"),
        job("top(count(txns), k)", "pass"),
        job("counter(txns).most_common(k)", "pass"),
    ],
)
def test_small_groups_stay_in_the_pieces(source):
    found = probes(source)
    assert found[KEPT] == 1 and found[HIDDEN] and RERUN not in found


@pytest.mark.parametrize(
    "source",
    [
        job("c.most_common(k), len(c)"),
        job("c.most_common(k), c[299]"),
        job("c.most_common(k - 5), c.most_common(k)"),
        job("c.most_common(k)", start="Counter({250: 900})"),
        job("c.most_common(k)", "c[t.shop] = c.get(t.shop, t.shop * 9) + 1"),
        job("c.most_common(k)", "c[t.shop] += t.x / 4"),
        job("c.most_common(k)", "c[t.shop] += 1; k = t.x + 30"),
        job("c.most_common(k)", start="Counter(); c.most_common = lambda k: len(c)"),
        job("sorted(c.items(), key=lambda e: e[1])[:k]"),
        job("min(c, key=c.get)"),
        job("sorted(c.items(), key=lambda e: (-e[1], e[0]))[:k]", "c[t.shop, t.tag] += 1"),
        job("[c.most_common(k) for k in (1, 50)]"),
        job("longer(c, k)"),
        job("keep(c, [])"),
        job("ask(c, key=c.get)"),
        job("top(c), len(c)"),
        job("count(txns)", "pass"),
        job("[top(d, 50) for d in map(count, [txns])]", "pass"),
        job("(top := lambda c: len(c))(c), top(c)"),
    ],
)
def test_other_uses_see_every_group(source):
    assert KEPT not in probes(source)


@pytest.mark.parametrize("threshold", [300, 20])
def test_a_method_that_is_replaced_after_the_loop_sees_every_group(threshold):
    source = job("patched(c, 3), k", "c[t.shop] += 1; k += t.x").replace(HELPERS, PATCHED)
    try:
        run = split(source, SKEWED, piece_records=500, threshold=threshold)
    finally:
        RUNNER.stop()  # A run that is given up leaves its patch behind.
    assert pickle.loads(run.value)[0] == len(set(skewed(1500)))


@pytest.mark.parametrize("use", ["c.most_common(40)", "max(c.items(), key=lambda e: (e[1], e[0]))"])
def test_ties_and_groups_that_span_a_cut(use):
    assert probes(job(use, "c[t.id] += t.x > 0"))[WHOLE]
    assert probes(job(use), table([i % 200 for i in range(600)]))[KEPT]


def test_a_leader_that_was_small_in_one_piece_costs_a_round():
    shops = skewed(1000) + [299 if shop == 0 else shop for shop in skewed(2000, 2)]
    shops[500] = 299
    assert probes(job("c.most_common(k)"), table(shops))[RERUN]


@pytest.mark.parametrize("key", ["shop", "id"])
def test_a_loop_that_goes_on_after_a_stop_keeps_every_group(key):
    update = f"c[t.{key} if t.n != 1400 else 299] += 1 if t.n != 1400 else 2 ** 9 * len(dir(t.n))"
    probes(job("c.most_common(k)", update))
    probes(job("c.most_common(k)", f"c[t.{key}] += 1\n{'':16}if t.n == 900: break"))


@pytest.mark.parametrize("heavy, is_given_up", [(0, True), (0.3, False)])
def test_a_piece_gives_up_on_many_groups_only_if_they_are_alike(heavy, is_given_up):
    rng = random.Random(1)
    shops = [rng.randrange(3) if rng.random() < heavy else i for i in range(12_000)]
    source, records = job("c.most_common(k)"), table(shops)
    before = Counter(check(source, records, cuts=(3000,), thresholds=(300,)).probes)
    found = Counter(split(source, records, piece_records=3000, threshold=300).probes) - before
    assert bool(found["a log was foretold to be too large"]) == is_given_up
    assert bool(found[KEPT]) != is_given_up
