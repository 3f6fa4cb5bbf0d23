"""Helpers over whole collections of payments."""

import heapq
from collections import defaultdict
from itertools import groupby
from operator import attrgetter


def where(rows, test):
    return (row for row in rows if test(row))


def for_account(payments, account):
    return [p for p in payments if p.account == account]


def by_account(payments):
    """(account, its payments in time order). Relies on the table's key order."""
    return groupby(payments, key=attrgetter("account"))


def histories(payments):
    """Like by_account, but each history is a list."""
    for account, rows in by_account(payments):
        yield account, list(rows)


def collect(rows, key, value):
    groups = defaultdict(list)
    for row in rows:
        groups[key(row)].append(value(row))
    return dict(groups)


def sum_by(rows, key, value):
    totals = {}
    for row in rows:
        k = key(row)
        totals[k] = totals.get(k, 0) + value(row)
    return totals


def distinct_by(rows, key_column, value_column):
    """For each value of one column, the set of values of another. Skips missing keys."""
    seen = defaultdict(set)
    for row in rows:
        key = getattr(row, key_column)
        if key is not None:
            seen[key].add(getattr(row, value_column))
    return seen


def top_pairs(pairs, n):
    """The n (key, score) pairs with the highest scores. The lower key wins a tie."""
    return heapq.nsmallest(n, pairs, key=lambda pair: (-pair[1], pair[0]))


def top_items(scores, n):
    return top_pairs(scores.items(), n)
