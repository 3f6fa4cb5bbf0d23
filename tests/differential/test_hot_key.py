"""One key holds nearly all of the table, and spans about 30 pieces."""

import random
import textwrap

import pytest
import random_windows
from harness import check
from seeds import outcomes_of
from tables import Table


def hot_table():
    r = random.Random(1)
    rows = [
        dict(
            k=1000 if 1000 < i < 29_000 else i // 100 + (1000 if i > 1000 else 0),
            ts=i,
            x=r.uniform(1, 90),
            cents=r.randrange(-50, 60),
            declined=r.random() < 0.3,
        )
        for i in range(30_000)
    ]
    return Table(
        dict(k="int", ts="int", x="float", cents="int", declined="bool"), ("k", "ts"), rows
    )


TABLE = hot_table()
SPLITTABLE = {
    "smoothed average": """
        usual = state.get(t.k, t.x)
        n += t.x > 2 * usual
        state[t.k] = 0.1 * t.x + 0.9 * usual""",
    "sliding window": """
        window = state.setdefault(t.k, deque())
        window.append(t.ts)
        while window[0] < t.ts - 300:
            window.popleft()
        n += len(window) > 100""",
    "two long windows, one of them bounded": """
        times, amounts = state.setdefault(t.k, (deque(), deque(maxlen=250)))
        times.append(t.ts)
        amounts.append(t.x)
        while times[0] < t.ts - 400:
            times.popleft()
        n += len(times) + (amounts[0] > t.x)""",
    "streak": """
        run = run + 1 if t.declined and t.k == previous else 0
        previous = t.k
        n = max(n, run)""",
    "running balance": """
        state[t.k] = state.get(t.k, 0) + t.cents
        n += state[t.k] > 500""",
    "running float sum": """
        state[t.k] = state.get(t.k, 0.0) + t.x
        n += state[t.k] % 7 > 3""",
    "sum that is reset when the key changes": """
        if t.k != previous:
            previous, run = t.k, 0
        run += t.x
        n = max(n, run)""",
    "time since the first record": """
        if t.k not in state:
            state[t.k] = t.ts
        n += t.ts - state[t.k] > 50""",
    "running Decimal balance": """
        state[t.k] = state.get(t.k, Decimal("0.00")) + Decimal(t.cents) / 100
        n += state[t.k] > 5""",
    "running duration": """
        state[t.k] = state.get(t.k, timedelta()) + timedelta(seconds=t.cents)
        n += state[t.k].days > 0""",
    "checksum": """
        run = (run + t.ts * 7919 + t.cents) % 1_000_003""",
    "floored balance": """
        state[t.k] = max(0, state.get(t.k, 0) + t.cents - 4)
        n += state[t.k] > 100""",
    "capped Decimal allowance": """
        left = state.get(t.k, Decimal("0.00")) - Decimal(t.cents - 3) * Decimal("0.01")
        state[t.k] = min(Decimal("3.00"), left)
        n += state[t.k] < 0""",
    "best segment": """
        if run <= 0:
            run, previous = 0, t.ts
        run += t.cents - 4
        if run > n:
            n, state = run, (previous, t.ts)""",
    "deepest fall from a peak": """
        run += t.cents - 5
        previous = max(previous or 0, run)
        n = max(n, previous - run)""",
    "maximum so far": """
        if t.x > state.get(t.k, 0):
            n += 1
            state[t.k] = t.x""",
}


def run_body(body, cut=1000):
    source = f"""
from collections import deque
from datetime import timedelta
from decimal import Decimal
def job(txns):
    state, previous, run, n = {{}}, None, 0, 0
    for t in txns:{textwrap.indent(textwrap.dedent(body), " " * 8)}
    return n
"""
    return check(source, TABLE, cuts=[cut])


@pytest.mark.parametrize("name", SPLITTABLE)
def test_state_that_forgets_or_composes_takes_few_rounds(name):
    (only,) = run_body(SPLITTABLE[name]).passes
    assert only["mode"] == "parallel" and only["rounds"] <= 10, only


LONG_MEMORIES = {
    "sliding window": SPLITTABLE["sliding window"],
    "two windows": SPLITTABLE["two long windows, one of them bounded"],
    "window of some records, with their sum": """
        window = state.setdefault(t.k, deque())
        if t.declined:
            window.append((t.ts, t.cents))
        while window and window[0][0] < t.ts - 900:
            window.popleft()
        n += sum(cents for _, cents in window) > t.cents""",
    "last few, in a list": """
        state[t.k] = (state.get(t.k, []) + [t.cents])[-210:]
        n += state[t.k][0] > t.cents""",
    "smoothed average": SPLITTABLE["smoothed average"],
}


@pytest.mark.parametrize("cut", [20, 150])
@pytest.mark.parametrize("name", LONG_MEMORIES)
def test_state_that_remembers_more_than_a_piece_takes_few_rounds(name, cut):
    (only,) = run_body(LONG_MEMORIES[name], cut).passes
    assert only["mode"] == "parallel" and only["rounds"] <= 8, only


def test_a_window_beside_a_running_balance_takes_few_rounds():
    body = """
        window = state.setdefault(t.k, deque(maxlen=500))
        window.append(t.cents)
        run = (run if t.k == previous else 0) + t.cents
        previous = t.k
        n += run > window[0]"""
    (only,) = run_body(body, 150).passes
    assert only["mode"] == "parallel" and only["rounds"] <= 8, only


def test_random_windows_give_cpythons_answer():
    assert outcomes_of(random_windows, 60).count("repaired") >= 30


def test_a_window_comes_to_the_driver_about_once_for_each_piece():
    body = """
        window = state.setdefault(t.k, deque(maxlen=2000))
        window.append(t.x)
        n += window[0] > t.x"""
    (only,) = run_body(body, 3000).passes
    assert only["result_bytes"] < only["pieces"] * 2000 * 8, only


def test_state_that_does_neither_is_reported_as_partly_parallel():
    body = """
        state[t.k] = (state.get(t.k, 0) * 31 + t.cents) % 1_000_003
        n += state[t.k] % 2"""
    assert run_body(body).modes == {"partly"}


STREAK = """
    def job(txns):
        run, longest, previous = 0, 0, {start}
        for t in txns:
            {first}
            if {test}:
                {reset}
            previous = t.account
            run = run + 1 if t.amount_usd > 5 else 0
            longest = max(longest, run)
        return longest, run, previous
"""


@pytest.mark.parametrize(
    "change, is_per_key",
    [
        ({}, True),
        ({"test": "previous == t.account", "reset": "pass\n            else: run = t.mcc"}, True),
        ({"start": "3"}, False),
        ({"first": "if t.declined: continue"}, False),
        ({"first": "if t.declined: previous = t.account"}, False),
        ({"test": "t.account != previous and t.declined"}, False),
        ({"test": "t.counterparty != previous"}, False),
        ({"reset": "run //= 2"}, False),
        ({"reset": "run = previous or 0"}, False),
    ],
)
def test_a_carry_that_the_loop_resets_for_each_key_is_not_guessed(change, is_per_key):
    parts = dict(start="None", first="pass", test="t.account != previous", reset="run = 0")
    run = check(STREAK.format(**parts | change))
    assert ("per-key previous" in run.programs[0]) == is_per_key
