"""Shapes of large state for bench/large_state.py.

Each is as small as a job of its kind can be, so its time for a record is that of the exchange.
"""

from collections import defaultdict


def distinct_members(txns):
    """A set for each key."""
    accounts = defaultdict(set)
    for t in txns:
        accounts[t.merchant].add(t.account)
    return sum(len(members) ** 2 for members in accounts.values())


def sorted_lists(txns):
    """A list for each key, sorted and then walked."""
    sales = defaultdict(list)
    for t in txns:
        sales[t.merchant].append((t.ts, t.amount_cents))
    rises = 0
    for events in sales.values():
        events.sort()
        for i in range(1, len(events)):
            if events[i][1] > events[i - 1][1]:
                rises += 1
    return rises


def pair_join(txns):
    """Two passes that are joined on a pair."""
    sent = defaultdict(int)
    for t in txns:
        sent[t.account, t.counterparty] += t.amount_cents
    larger = 0
    for t in txns:
        if t.amount_cents > sent.get((t.counterparty, t.account), 0):
            larger += 1
    return larger


def last_by_key(txns):
    """The least that needs each key's records in order."""
    last = {}
    rises = 0
    for t in txns:
        if t.amount_cents > last.get(t.counterparty, 0):
            rises += 1
        last[t.counterparty] = t.amount_cents
    return rises


def text_lookups(txns, floor):
    """A dict with str keys, which is broadcast since one lookup gives the key of the next."""
    last = {}
    for t in txns:
        last[str(t.device)] = str(t.counterparty)
    found = 0
    for t in txns:
        if t.amount_usd > floor and last.get(str(t.device)) in last:
            found += 1
    return found


JOBS = (distinct_members, sorted_lists, pair_join, last_by_key)
SHAPES = [*((job, lambda n: {}) for job in JOBS), (text_lookups, lambda n: dict(floor=500.0))]
