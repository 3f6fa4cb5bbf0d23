"""Int sums of which the job takes only the greatest few, so that the rest are dropped."""

import random
from collections import Counter

import pytest
from harness import check, split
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


def job(use, update="c[t.shop] += 1", start="Counter()"):
    return f"""
        import heapq, operator
        from collections import Counter, defaultdict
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
    ],
)
def test_other_uses_see_every_group(source):
    assert KEPT not in probes(source)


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
