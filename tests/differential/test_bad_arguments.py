"""Library calls with bad arguments raise CPython's error, with its message, at the same time."""

import itertools
import math

import pytest
import tables
from harness import check

TABLE = tables.awkward(12)
ITERABLES = ["(v for v in (t.small, 2))", "[t.small]", "t.x", "one", "lambda: t", "own", "own.get"]


def takes_one_argument(function):
    return (getattr(function, "__text_signature__", None) or "").count(",") == 2


def check_caught(*expressions):
    for expression in expressions:
        source = f"""
            import functools, operator
            from itertools import islice
            class Own:
                def get(self, a=0):
                    return a
            def one(a):
                return a
            own, getter, part = Own(), operator.itemgetter(0), functools.partial(one, 1)
            def job(txns):
                out = []
                for t in txns:
                    try:
                        out.append({expression})
                    except (TypeError, ValueError, AttributeError) as error:
                        out.append(str(error))
                return out
        """
        check(source, TABLE, cuts=(4,))


@pytest.mark.parametrize("taken", [0, 5])
@pytest.mark.parametrize("call", ["map({}, {})", "filter({}, {})", "map(max, {}, {})"])
def test_functions_and_iterables_in_each_others_place(call, taken):
    pairs = itertools.product(ITERABLES[::3], ITERABLES)
    check_caught(*(f"sum(1 for _ in islice({call.format(*pair)}, {taken}))" for pair in pairs))


@pytest.mark.parametrize("call", ["enumerate(g, {})", "islice(g, {})", "islice(g, {}, 9)"])
def test_options_are_checked_though_the_iterator_is_never_started(call):
    calls = (call.replace("g", ITERABLES[0]).format(n) for n in ("-1", "'a'", "t.x", "t.small"))
    check_caught(*(f"sum(1 for _ in islice({each}, 0))" for each in calls))


@pytest.mark.parametrize("value", ["one", "(lambda: t)", "own.get", "getter", "part", "len"])
def test_a_message_names_the_type_of_the_jobs_own_value(value):
    check_caught(*(use.format(value) for use in ("len({})", "{} + 1", "int({})", "{}.nope")))


@pytest.mark.parametrize(
    "statement",
    [
        "groups.setdefault(t.big % 9, []).append(t.x, t.seq)",
        "groups.setdefault(t.big % 9, []).append()",
        "groups.setdefault(t.big % 9, []).append(x=t.x)",
        "groups.setdefault(t.big % 9, default=[]).append(t.x)",
        "groups.setdefault(isinstance(t.k, key=int), []).append(t.x)",
        "groups.setdefault(getattr(t, name='k'), []).append(t.x)",
        "groups.setdefault(len(obj=t.tag), []).append(t.x)",
    ],
)
def test_more_or_other_arguments_than_a_built_in_takes(statement):
    source = f"""
        def job(txns):
            groups, medians = {{}}, {{}}
            for t in txns:
                {statement}
            for key, values in groups.items():
                values.sort()
                medians[key] = values[len(values) // 2]
            return medians
    """
    check(source, tables.awkward(300))


@pytest.mark.parametrize("lookup", ["last.get([t.small])", "(t.k, {t.small}) in last"])
def test_a_key_without_a_hash_raises_though_the_result_is_not_used(lookup):
    source = f"""
        def job(txns):
            last = {{}}
            for t in txns:
                last[t.small] = t.seq
                {lookup}
            return last
    """
    check(source, TABLE)


@pytest.mark.parametrize("key", ["Route(t.tag)", "(1, Route(t.tag))", "slice(t.seq)", "SIGNAL"])
@pytest.mark.parametrize("lookup", ["before = counts[{}]", "counts.get({})", "{} in counts"])
def test_an_object_without_a_hash_raises_though_the_result_is_not_used(key, lookup):
    source = f"""
        import collections, dataclasses, decimal
        SIGNAL = decimal.Decimal("sNaN")
        @dataclasses.dataclass
        class Route:
            tag: str
        def job(txns):
            counts = collections.Counter()
            for t in txns:
                {lookup.format(f"({key} if t.seq == 7 else t.tag)")}
                counts[t.tag] += 1
            return counts
    """
    check(source, TABLE)


def test_the_class_in_a_message_about_a_methods_keywords():
    check("def job(txns): return set().union([t.k for t in txns], key=abs)", TABLE)


def test_a_method_that_a_record_lacks_raises_before_its_arguments():
    source = """
        def job(txns):
            for t in txns:
                try:
                    t.append(1 // 0)
                except ZeroDivisionError:
                    pass
    """
    check(source, TABLE)


def test_a_dataclasss_options_need_not_be_bools():
    source = """
        from dataclasses import dataclass, field
        @dataclass(frozen=[1])
        class Pair:
            a: int = field(repr=[], compare="yes")
        def job(txns):
            return [repr(Pair(t.k)) for t in txns]
    """
    check(source, TABLE)


@pytest.mark.parametrize("arguments", ["", "t.x, t.small", "t.small, 2, t.x"])
@pytest.mark.parametrize("use", ["{}", "total += {}", "total += {} < 3"])
def test_a_function_of_math_with_another_number_of_arguments(arguments, use):
    takes_one = [name for name, each in vars(math).items() if takes_one_argument(each)]
    assert {"floor", "sqrt", "ulp"} <= set(takes_one)
    for name in takes_one:
        source = f"""
            import math
            def job(txns):
                total = 0
                for t in txns:
                    {use.format(f"math.{name}({arguments})")}
                return total
        """
        check(source, TABLE, cuts=(4,))
