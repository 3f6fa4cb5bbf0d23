"""Which way state takes when it needs the records in order (docs/internals/in-order.md)."""

import textwrap

import harness
import pytest
import random_orders
import seeds
import tables


def ways_of(start, step, size=700, threshold=1000):
    source = f"""{random_orders.PRELUDE}
def job(txns):
    s, n = {start}, 0
    for t in txns:
{textwrap.indent(step, " " * 8)}
    return {"sorted(s)" if start == "set()" else "repr(s)"}, n
"""
    table = tables.awkward(6000)
    before = harness.check(source, table, cuts=[size], thresholds=[threshold]).probes
    run = harness.split(source, table, piece_records=size, threshold=threshold)
    probes = {**random_orders.WAYS, "a log was replayed in the cluster": "logged"}
    probes["a guessed carry was wrong"] = "guessed"
    return {way for probe, way in probes.items() if run.probes.get(probe, 0) > before.get(probe, 0)}


@pytest.mark.parametrize(
    "start, step",
    [
        ("Running()", "s.push(t.x)"),
        ("defaultdict(Running)", "s[t.tag, 1].push(t.x)\ns[t.tag, 2].push(t.small)"),
        (
            "{}",
            "c, m = s.get(t.tag, (0, 0.0))\ns[t.tag] = c + 1, m + (t.x - m) / (c + 1)",
        ),
        ("{}", "s[t.seq % 20] = s.get(t.small, 0.0) + t.x"),
    ],
)
def test_small_state_that_never_forgets_is_relayed(start, step):
    assert ways_of(start, step) == {"relayed"}


@pytest.mark.parametrize(
    "step",
    [
        "n += t.x > s.get(t.tag, 0)\ns[t.tag] = t.x",
        "s[t.tag] = s.get(t.tag, 0.0) / 2 + t.x",
        "s[t.tag] = s.get(t.tag, 0) + t.small\nn += s[t.tag] % 7 == 0",
    ],
)
def test_state_that_forgets_or_adds_up_stays_parallel(step):
    assert "relayed" not in ways_of("{}", step)


def test_a_relay_is_given_up_for_state_that_grows():
    assert ways_of("{}", "s[t.seq] = s.get(t.seq // 2, 0.0) + t.x") >= {
        "relayed",
        "grew",
        "streamed",
    }


def test_lanes_are_given_up_for_state_that_grows():
    step = "if t.seq == 3: s = set()\ns.add(t.big)\nn += len(s) % 3"
    ways = ways_of("set()", step)
    assert ways >= {"guessed", "grew", "logged"} and "relayed" not in ways


def test_a_stream_goes_back_for_a_record_that_native_code_gives_up():
    step = "s[t.seq] = v = s.get(t.seq // 2, 1) + 1\nif t.seq % 900 == 899: n += v ** 70 % 11"
    assert "streamed" in ways_of("{}", step)


def test_a_stream_starts_again_for_a_value_of_another_type():
    step = (
        "s[t.seq] = s.get(t.seq // 2), (t.small if t.seq < 5000 else None)\ns[t.seq] = s[t.seq][1]"
    )
    assert "streamed" in ways_of("{}", step)


ODD = """
import itertools
def gcd(a, b): return a if b == 0 else gcd(b, a % b)
def depth(items): return 1 + depth(items[1:]) if items else 0
def job(txns):
    n = 0
    for t in txns:
        n += t.small
        if t.seq %% %d == 0:
            n += %s
    return n
""".replace(
    "a % b", "a %% b"
)


@pytest.mark.parametrize(
    "every, odd",
    [
        (1, "gcd(t.seq, 12)"),
        (5000, "depth([t.x, t.k])"),
        (5000, "len(list(itertools.permutations([t.k, 2, 3])))"),
    ],
)
def test_one_odd_operation_leaves_the_loop_compiled(every, odd):
    run = harness.check(ODD % (every, odd), tables.awkward(6000), cuts=[700])
    assert run.engines == {"native"}


def test_a_subclass_of_dict_that_the_loop_fills_does_not_outdate_its_picks():
    source = """
        class Tally(dict):
            def __missing__(self, key): return 0
            def copy(self): return Tally(self)  # So no plain dict can stand for it.
        def job(txns):
            counts = Tally()
            for t in txns:
                if t.x > 100:
                    counts[t.tag] += 1
            return dict(counts)
    """
    before = harness.check(source, tables.awkward(6000), cuts=[700]).probes
    run = harness.split(source, tables.awkward(6000), piece_records=700, threshold=1000)
    assert run.modes == {"partly"}
    assert run.probes.get("driver.picks_outdated") == before.get("driver.picks_outdated")


def test_random_loops_give_cpythons_answer():
    outcomes = seeds.outcomes_of(random_orders, 60)
    assert sum("relayed" in each for each in outcomes) >= 10
    assert sum("grew" in each for each in outcomes) >= 10
