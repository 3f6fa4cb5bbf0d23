"""Jobs that split but do not compile, to time the Python engine against plain CPython."""

import math
from collections import Counter, defaultdict, deque
from dataclasses import dataclass


def digit_sum(n):
    return n if n < 10 else n % 10 + digit_sum(n // 10)


def check_digits(txns):
    digits = Counter()
    for t in txns:
        digits[digit_sum(t.txn_id) % 10] += 1
    return digits


def rare_check_digits(txns):
    count = 0
    for t in txns:
        if t.declined and t.amount_usd > 500:
            count += digit_sum(t.txn_id) % 10 == 0
    return count


TREE = ("amount", 80.0, ("hour", 5, 0.4, 0.1), ("amount", 900.0, ("hour", 6, 0.7, 0.3), 0.9))


def walk(node, features):
    if isinstance(node, float):
        return node
    name, cut, low, high = node
    return walk(low if features[name] < cut else high, features)


def tree_scores(txns):
    scores = Counter()
    for t in txns:
        scores[t.channel, walk(TREE, {"amount": t.amount_usd, "hour": t.ts // 3_600 % 24})] += 1
    return scores


@dataclass(frozen=True)
class Point:
    x: float
    y: float

    def __sub__(self, other):
        return Point(self.x - other.x, self.y - other.y)

    def __abs__(self):
        return math.hypot(self.x, self.y)


def long_hops(txns):
    last = {}
    hops = 0
    for t in txns:
        here = Point(t.lat, t.lon)
        if t.account in last and abs(here - last[t.account]) > 50:
            hops += 1
        last[t.account] = here
    return hops


def large_in_window(txns):
    recent = defaultdict(lambda: deque(maxlen=4))
    alerts = Counter()
    for t in txns:
        window = recent[t.account]
        window.append(t.amount_usd)
        if len(list(filter(lambda amount: amount > 100, window))) > 2:
            alerts[t.country] += 1
    return alerts


def long_words(txns):
    words = Counter()
    for t in txns:
        for word in filter(str.isalpha, t.memo.split()):
            words[word] += 1
    return words
