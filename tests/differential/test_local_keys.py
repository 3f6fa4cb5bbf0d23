"""State at keys that each come with one leading key is not regrouped."""

import textwrap

import pytest
import random_local_keys
from random_local_keys import IN_PLACE, REGROUPED, SHARED
from seeds import outcomes_of

SPELLINGS = {
    "the last value": """
        last = {}
        for t in txns:
            key = KEY
            if key in last and t.x > last[key]:
                out.append(t.seq)
            last[key] = t.x""",
    "streaks": """
        streak = defaultdict(int)
        for t in txns:
            if t.flag:
                streak[KEY] += 1
                continue
            if streak.pop(KEY, 0) > 1:
                out.append(t.seq)""",
    "an attribute": """
        class Watch:
            def __init__(self):
                self.seen = {}
            def is_known(self, key, learns):
                known = key in self.seen
                if learns:
                    self.seen[key] = True
                return known
        watch = Watch()
        out = sum(t.x for t in txns if watch.is_known(KEY, t.flag))""",
    "a dict and its reader": """
        amounts = defaultdict(list)
        for t in txns:
            amounts[KEY].append(t.x)
        out = [(key, xs[len(xs) // 2]) for key, xs in amounts.items()]""",
}


def outcomes(spelling, key):
    body = textwrap.indent(textwrap.dedent(SPELLINGS[spelling]).replace("KEY", key), "    ")
    source = (
        f"from collections import defaultdict\ndef job(txns):\n    out = []{body}\n    return out"
    )
    return {random_local_keys.check(source, seed) for seed in range(6)}


@pytest.mark.parametrize("spelling", SPELLINGS)
@pytest.mark.parametrize("key", ["t.card", "(t.card.upper(), t.small > 6)"])
def test_state_by_card_stays_in_place(spelling, key):
    assert IN_PLACE in outcomes(spelling, key)


@pytest.mark.parametrize("spelling", SPELLINGS)
@pytest.mark.parametrize("key", ["t.number % 170", "t.number - 170.0 * (t.seq == 333)"])
def test_a_key_with_a_second_account_is_found(spelling, key):
    found = outcomes(spelling, key)
    assert REGROUPED in found and IN_PLACE not in found


@pytest.mark.parametrize("spelling", SPELLINGS)
@pytest.mark.parametrize("key", ["t.lent", "t.joint"])
def test_a_few_shared_keys_leave_the_rest_in_place(spelling, key):
    assert SHARED in outcomes(spelling, key)


def test_a_key_that_changes_through_an_alias_is_not_taken_for_local():
    source = """def job(txns):
    seen, latest, out = {}, {}, []
    for t in txns:
        row = {"card": t.card}
        latest[0] = row
        if t.seq > 280:
            latest[0]["card"] = "unknown"
        out.append(seen.get(row["card"]))
        seen[row["card"]] = t.x
    return out
"""
    assert IN_PLACE not in {random_local_keys.check(source, seed) for seed in range(6)}


def test_random_local_keys_give_cpythons_answer():
    found = outcomes_of(random_local_keys, 100)
    assert found.count(IN_PLACE) >= 10 and found.count(REGROUPED) >= 5
    assert found.count(SHARED) >= 10


def test_a_large_log_of_the_plan_in_place_may_have_a_sink_that_the_first_plan_lacks():
    source = """from collections import Counter, defaultdict
def job(txns):
    history, early, spent = defaultdict(list), [], Counter()
    for t in txns:
        turn = len(history[t.number]) % 5
        history[t.number].append(t.small)
        if turn < 3:
            early.append([t.seq, turn])
        spent[f"{t.k}:{t.flag}"] += t.price
    return [history, early, spent]
"""
    assert IN_PLACE in {random_local_keys.check(source, seed) for seed in range(6)}
