"""Objects that go by identity compare, hash and are found as in CPython, despite copies."""

import pytest
import random_identities
import tables
from harness import check
from seeds import outcomes_of

RULES = {
    "functions": "[large, small, flagged]",
    "lambdas": "[lambda t: t.flag, make(1), make(3)]",
    "getters": "[operator.attrgetter('flag'), operator.attrgetter('flag'), small]",
    "partials": "[functools.partial(above, 2), functools.partial(above, 1, scale=2), large]",
    "methods": "[LIMIT.over, Limit(1).over, large]",
}
USES = {
    "weights": ("out, weight = 0, {a: 10}", "out += weight.get(rule, 1)", "out"),
    "disabled": ("out, disabled = 0, {b}", "out += rule not in disabled", "out"),
    "equal": ("out = 0", "out += (a if t.seq % 2 else b) == rule", "out"),
    "same": ("out = 0", "out += (a if t.seq % 2 else b) is rule", "out"),
    "in_tuple": ("out = 0", "out += (rule, t.small) in [(a, 1), (b, 2)]", "out"),
    "counted": ("out = Counter()", "out[rule] += 1", "[out[r] for r in rules]"),
    "listed": ("out = []", "out.append((t.seq, rule))", "[rules.index(r) for _, r in out]"),
    "last": ("out = None", "out = rule", "[out is r for r in rules]"),
}


def run(*lines):
    body = "".join(f"    {line}\n" for line in lines)
    return check(random_identities.PRELUDE + body, tables.awkward(60), cuts=(2, 20))


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("kind", RULES)
def test_rule_lists_stay_parallel_and_native(kind, use):
    setup, statement, result = USES[use]
    done = run(
        f"a, b, c = rules = {RULES[kind]}",
        setup,
        "for t in txns:",
        "    for rule in rules:",
        f"        if rule(t): {statement}",
        f"return {result}",
    )
    assert (done.modes, done.engines) == ({"parallel"}, {"native"}), done.reasons


@pytest.mark.parametrize("nan", ["math.nan", "Decimal('NaN')", "complex('nan')"])
def test_a_nan_is_found_by_identity(nan):
    run(
        f"missing, previous, found, repeats = {nan}, None, 0, 0",
        "for t in txns:",
        "    row = (t.flag, missing if t.seq % 4 in (1, 2) else t.x)",
        "    found += missing in row",
        "    repeats += row == previous",
        "    previous = row",
        "return found, repeats",
    )


@pytest.mark.parametrize(
    "question",
    [
        "[t.wild + 1] == [t.wild + 1]",
        "float('nan') in [float('nan')]",
        "min([(-t.wild, 2), (-t.wild, 1)])[1]",
    ],
)
def test_a_nan_that_is_made_twice_is_two_objects(question):
    run(f"return sum({question} for t in txns)")


@pytest.mark.parametrize("field", ["x", "at", "price"])
@pytest.mark.parametrize("question", ["t.{} is top", "id(t.{}) == id(top)"])
def test_a_field_is_one_object_in_every_loop(field, question):
    top = f"top = max(t.{field} for t in txns)"
    run(top, f"return sum({question.format(field)} for t in txns)")


def test_a_zone_that_comes_back_is_the_jobs_own():
    run(
        "zone = datetime.timezone(datetime.timedelta(hours=2))",
        "for t in txns: last = t.at.astimezone(zone)",
        "return last.tzinfo is zone",
    )


@pytest.mark.parametrize("show", ["pickle.dumps(total)", "array.array('d', [total]).tobytes()"])
def test_a_job_that_could_see_the_sign_of_a_nan_has_no_copies(show):
    done = run(
        "import array, pickle",
        "total = 0.0",
        "for t in txns: total += -math.inf * t.flag",
        f"return {show}",
    )
    assert done.modes == {"sequential"}


def test_random_loops_keep_identity():
    outcomes = outcomes_of(random_identities, 200)
    # A fallback passes trivially, so many of them must really have been split.
    assert outcomes.count("parallel") >= 60
