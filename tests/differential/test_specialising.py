"""Loops over fixed structure, and over the containers that each record makes."""

import textwrap

import pytest
import random_structures
import tables
from harness import check, split
from seeds import outcomes_of

TABLE = tables.awkward(200)

RULES = """
    import operator
    OPS = {">": operator.gt, "==": operator.eq, "in": lambda a, b: a in b}
    def job(txns, rules):
        hits = dict.fromkeys(rules, 0)
        for t in txns:
            for name, tests in rules.items():
                if all(OPS[op](getattr(t, column), value) for column, op, value in tests):
                    hits[name] += 1
        return hits
"""
TREES = """
    def predict(node, t):
        while isinstance(node, dict):
            value = getattr(t, node["column"])
            node = node["low"] if value is None or value < node["limit"] else node["high"]
        return node
    def job(txns, trees):
        return [0.5 + sum(predict(tree, t) for tree in trees) for t in txns]
"""


def rules(floor, tag):
    return {tag: [("x", ">", floor), ("tag", "==", tag)], "b": [("note", "in", ["x", tag])]}


def tree(depth, scale):
    if depth == 0:
        return scale / 7
    low, high = tree(depth - 1, scale * 2), tree(depth // 2, scale - 3)
    return dict(column=["x", "wild", "maybe"][depth % 3], limit=scale % 5, low=low, high=high)


def body_of(run):
    assert run.modes == {"parallel"} and run.engines == {"native"}
    return run.programs[0]


def test_rules_are_unrolled_and_their_numbers_and_names_stay_parameters():
    run = check(RULES, TABLE, rules=rules(3.5, "a"))
    assert "for_each" not in body_of(run)
    assert split(RULES, TABLE, parameters=dict(rules=rules(9.0, "c"))).programs == run.programs


def test_trees_of_any_number_and_shape_share_one_program():
    run = check(TREES, TABLE, trees=[tree(4, 1), tree(3, 2)])
    assert body_of(run).count("decide") == 1
    others = [tree(depth, depth) for depth in range(1, 9)] * 5
    assert check(TREES, TABLE, trees=others).programs == run.programs


def test_a_recursive_walk_is_a_tree_from_its_root():
    source = """
        def decide(node, t):
            if not isinstance(node, dict):
                return node
            is_low = getattr(t, node["column"]) < node["limit"]
            return decide(node["low" if is_low else "high"], t)
        def job(txns, policy):
            return [decide(policy, t) for t in txns]
    """
    policy = dict(column="x", limit=20, low=dict(column="k", limit=3, low="a", high="b"), high="c")
    run = check(source, TABLE, policy=policy)
    assert run.modes == {"parallel"} and run.engines == {"native"}


def test_too_many_rules_are_not_unrolled_and_still_split():
    many = {i: [("x", ">", i), ("small", "==", i % 5)] for i in range(400)}
    assert "for_each" in body_of(check(RULES, TABLE, cuts=(50,), rules=many))


@pytest.mark.parametrize(
    "score",
    [
        "sum(w * v for w, v in zip(weights, [t.x, t.small, t.flag]))",
        "sum(coef[k] * v for k, v in {'a': t.x, 'b': t.small}.items())",
        "max([w * t.x for w in weights])",
        "len([w for w in weights if w < t.x])",
        "min(range(len(weights)), key=lambda i: abs(weights[i] - t.x))",
        "Point(t.x, t.small).size()",
    ],
)
def test_a_records_own_containers_are_not_made(score):
    source = f"""
        class Point:
            def __init__(self, a, b):
                self.a, self.b = a, b
            def size(self):
                return self.a * self.b
        def job(txns, weights, coef):
            return sum({score} > 1 for t in txns)
    """
    body = body_of(check(source, TABLE, weights=[0.5, -2.0, 30.0], coef={"a": 1.5, "b": 2}))
    assert not any(f"= {maker}" in body for maker in ("list", "dict", "object", "for_each"))


def test_a_comparison_that_raises_in_a_tree_is_not_lost_with_its_result():
    source = (
        TREES.replace("value is None or ", "").split("    def job")[0]
        + """
    def job(txns, trees):
        total = 0.0
        for t in txns:
            score = sum(predict(tree, t) for tree in trees)
            if t.k > 99:
                total += score
        return total
    """
    )
    assert check(source, TABLE, trees=[tree(4, 1)]).exception[0].endswith("TypeError")


def test_random_structures():
    outcomes = outcomes_of(random_structures, 100)
    # A fallback passes trivially, so most of them must really have been split.
    assert outcomes.count("parallel") >= 60


TOP_SCORES = {
    "push or replace": """
        if len(top) < 5:
            heappush(top, (score, t.seq))
        elif score > top[0][0]:
            heapreplace(top, (score, t.seq))""",
    "an entry made beforehand": """
        entry = (score, t.seq)
        if score > -50:
            if len(top) < 5:
                heappush(top, entry)
            else:
                heappushpop(top, entry)""",
    "the best so far": """
        if best is None or score > best[0]:
            best = (score, t.seq)""",
}


@pytest.mark.parametrize("score", ["sum(predict(x, t) for x in trees)", "predict(trees[0], t)"])
@pytest.mark.parametrize("name", TOP_SCORES)
def test_the_best_scores_of_trees_are_folded(name, score):
    source = textwrap.dedent(TREES).partition("def job")[0] + textwrap.dedent(
        f"""
        from heapq import heappush, heappushpop, heapreplace
        def job(txns, trees):
            top, best = [], None
            for t in txns:
                score = {score}{TOP_SCORES[name].replace(chr(10), chr(10) + " " * 8)}
            return sorted(top), best"""
    )
    run = check(source, TABLE, trees=[tree(5, 1), tree(3, 2)])
    assert body_of(run).count("decide") == 1 and "carried" not in body_of(run)
    assert [each["rounds"] for each in run.passes] == [1]


@pytest.mark.parametrize("entry", ['"a": odd', '"a": (1, odd)', 'odd: "a"', '(1, odd): "a"'])
@pytest.mark.parametrize("step", ["out.append((name, codes))", "last[codes], last[name] = t.k, 0"])
def test_a_frozenset_in_an_unrolled_table_keeps_its_order(entry, step):
    source = f"""
        def job(txns):
            odd = frozenset(range(0, 800, 8)) - frozenset(range(0, 700, 8))
            groups, out, last = {{{entry}, "b": frozenset([8, 0])}}, [], {{}}
            for t in txns:
                for name, codes in groups.items():
                    {step}
            return repr(out[:2]), repr(last)
    """
    check(source, tables.awkward(120))
