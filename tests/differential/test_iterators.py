"""Collections that change under an iterator; see src/driver/guard/dict_iterators.h."""

import pytest
import random_iterators
import tables
from harness import check, split


@pytest.mark.parametrize("first", range(0, 120, 30))
def test_random_jobs_give_cpythons_answer(first):
    seeds = range(first, first + 30)
    ways = {random_iterators.check(random_iterators.write(seed), seed) for seed in seeds}
    assert ways == {"plain", "split"}


def test_a_key_that_is_renamed_in_a_dict_with_gaps():
    source = """
        def job(txns):
            held, seen = {}, []
            for t in txns:
                inner = held.setdefault(t.k, {})
                if t.flag:
                    inner.pop(t.small, None)
                else:
                    inner[t.small] = t.seq
            for inner in held.values():
                try:
                    for key in inner:
                        seen.append(key)
                        if key == 2:
                            inner[20] = inner.pop(key)
                except RuntimeError:
                    seen.append(None)
            return seen
    """
    assert "a dict that has lost and gained keys" in check(source, tables.awkward()).reasons


def test_other_uses_of_iterators_leave_a_job_split():
    source = """
        import copy, operator
        def job(txns):
            totals = dict.fromkeys(range(3), 0)
            for key in totals:
                totals[key] = sum(t.small for t in txns if t.k == key)
            for key in list(totals):
                totals[key + 10] = totals.pop(key)
            keys, back = iter(totals), reversed(totals.items())
            next(keys), next(back)
            rest = [(operator.length_hint(each), list(copy.copy(each))) for each in (keys, back)]
            return totals, rest, list(keys), list(back), list(reversed({}))
    """
    assert check(source, tables.awkward()).modes == {"parallel"}


def test_a_dict_that_the_client_laid_out_is_refused():
    source = """
        def job(txns, limits):
            for name in limits:
                if name == "gb":
                    limits["uk"] = limits.pop(name)
    """
    run = split(source, tables.awkward(), parameters={"limits": {"gb": 1, "fr": 2}})
    assert "if it was sent dicts" in run.failure[1]


@pytest.mark.parametrize("walked", ["limits.copy()", "dict(limits)", "{**limits}"])
def test_a_copy_of_a_dict_that_the_client_laid_out_is_refused(walked):
    source = f"""
        def job(txns, limits):
            own = {walked}
            for name in own:
                if name == "gb":
                    own["uk"] = own.pop(name)
    """
    run = split(source, tables.awkward(), parameters={"limits": {"gb": 1, "fr": 2}})
    assert "if it was sent dicts" in run.failure[1]


WITH_GAPS = """
    import collections
    class Bag:
        pass
    def job(txns):
        seen, held = [], {{}}
        for t in txns:
            inner = held.setdefault(t.k, {kind})
            inner[t.small] = t.seq
            inner.pop(t.seq % 3, None)
        for inner in held.values():
            for key in inner:
                seen.append(key)
                if len(seen) % 4 == 0:
                    kept = dict.copy(inner)
                    inner.clear()
                    {refill}
        return seen
"""


@pytest.mark.parametrize("kind", ["{}", "collections.defaultdict(int)"])
@pytest.mark.parametrize(
    "refill", ["inner.update(kept)", "inner |= kept", "dict.__init__(inner, kept)"]
)
def test_a_dict_that_is_refilled_from_its_own_copy(kind, refill):
    run = check(WITH_GAPS.format(kind=kind, refill=refill), tables.awkward())
    assert "a dict that has lost and gained keys" in run.reasons


ATTRIBUTES = """
    class Totals:
        def __init__(self):
            self.a = self.b = self.c = 0
    def job(txns):
        totals, seen = Totals(), []
        for t in txns:
            totals.a += t.small
        for name in vars(totals):
            seen.append(name)
            if len(seen) == 1:
                {change}
        return seen, vars(totals)
"""


def test_attributes_that_go_and_come_under_an_iterator_are_refused():
    run = split(ATTRIBUTES.format(change="del totals.a; totals.a = 1"), tables.awkward())
    assert "goes through an object's attributes" in run.failure[1]


def test_attributes_may_change_their_values_under_an_iterator():
    source = ATTRIBUTES.format(change="totals.b = 1; Totals().d = 1")
    assert check(source, tables.awkward()).modes == {"parallel"}


@pytest.mark.parametrize(
    "entry, change", [("deque([1, t.seq])", "entry.rotate(1)"), ("{1: t.seq}", "entry[9] = 1")]
)
def test_a_large_collections_entry_changes_under_a_waiting_generator(entry, change):
    source = f"""
        from collections import deque
        def job(txns):
            held, seen = {{t.seq % 5: {entry} for t in txns}}, []
            for entry in held.values():
                items = (x for x in entry)
                {change}
                seen.extend(items)
            return seen
    """
    check(source, tables.awkward(40), cuts=[7], thresholds=[0])


@pytest.mark.parametrize(
    "pairs", ["(k, entry[1] + 1) for k in (1, 3)", "(k + 9, 0) for k in entry"]
)
def test_a_large_collections_entry_is_updated_by_a_generator_that_reads_it(pairs):
    source = f"""
        def job(txns):
            held, seen = {{t.seq % 5: {{1: 2, 3: t.seq}} for t in txns}}, []
            for entry in held.values():
                entry.update({pairs})
                seen.append(str(entry))
            return seen
    """
    check(source, tables.awkward(40), cuts=[7], thresholds=[0])


@pytest.mark.parametrize(
    "inner, change",
    [
        ("deque([1, 2, 3])", "if t.small > 99: box[0].rotate(1)"),
        ("deque([1, 2, 3])", "box[0][1] = box[0][0] * 3 % 7 + box[0][1] % 5 + t.k"),
        ("OrderedDict({1: 0, 2: 0})", "if t.small > 99: box[0].move_to_end(1)"),
    ],
)
def test_an_outer_loop_over_a_queue_that_is_inside_a_list(inner, change):
    source = f"""
        from collections import OrderedDict, deque
        def job(txns):
            box, out = [{inner}], []
            for k in box[0]:
                for t in txns:
                    {change}
                    if t.flag:
                        out.append(k)
            return out, box
    """
    check(source, tables.awkward(120))
