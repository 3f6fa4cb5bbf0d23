"""Walking through an account's history. The table comes sorted by account and then time."""

from collections import deque
from itertools import groupby
from operator import attrgetter


def by_account(payments):
    return groupby(payments, key=attrgetter("account"))


def with_previous(payments):
    """Each payment after an account's first, with the one before it."""
    previous = None
    for p in payments:
        if previous is not None and previous.account == p.account:
            yield previous, p
        previous = p


class SlidingWindow:
    """Count and total of what happened in the last `span`, both ends included."""

    def __init__(self, span):
        self.span = span
        self.total = 0
        self._events = deque()

    def expire(self, now):
        while self._events and now - self._events[0][0] > self.span:
            self.total -= self._events.popleft()[1]

    def add(self, ts, value=1):
        self.expire(ts)
        self._events.append((ts, value))
        self.total += value

    def __len__(self):
        return len(self._events)
