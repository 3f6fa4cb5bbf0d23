"""Builders for the tables that go into decks and tickets."""

import heapq
from collections import defaultdict

from wide.batch7.constants import REVIEW_LIMIT


class Pivot:
    def __init__(self, zero=0):
        self.zero = zero
        self.cells = defaultdict(dict)

    def add(self, row, column, value=1):
        line = self.cells[row]
        line[column] = line.get(column, self.zero) + value

    def to_dict(self):
        return {row: dict(sorted(line.items())) for row, line in sorted(self.cells.items())}


class Count:
    def __init__(self, test=None):
        self.test = test

    def value(self, p):
        return 1 if self.test is None or self.test(p) else 0


class Sum:
    def __init__(self, column):
        self.column = column

    def value(self, p):
        return getattr(p, self.column) or 0


class Report:
    """Report("country").where(is_sale).measure(n=Count(), usd=Sum("amount_usd")).run(payments)"""

    def __init__(self, *dimensions):
        self.dimensions = dimensions
        self.filters = []
        self.measures = {}

    def where(self, test):
        self.filters.append(test)
        return self

    def measure(self, **measures):
        self.measures.update(measures)
        return self

    def run(self, payments):
        groups = {}
        for p in payments:
            if not all(test(p) for test in self.filters):
                continue
            key = tuple(getattr(p, name) for name in self.dimensions)
            if key not in groups:
                groups[key] = dict.fromkeys(self.measures, 0)
            for name, measure in self.measures.items():
                groups[key][name] += measure.value(p)
        return [{**dict(zip(self.dimensions, key)), **groups[key]} for key in sorted(groups)]


class ReviewQueue:
    """Counts alerts, and keeps the highest scores for a person to look at."""

    def __init__(self, size=REVIEW_LIMIT):
        self.size = size
        self.raised = 0
        self._heap = []

    def offer(self, alert):
        self.raised += 1
        entry = (alert.score, -alert.txn_id, alert)
        if len(self._heap) < self.size:
            heapq.heappush(self._heap, entry)
        else:
            heapq.heappushpop(self._heap, entry)

    def summary(self):
        worst = [alert for _, _, alert in sorted(self._heap, reverse=True)]
        return {"raised": self.raised, "worst": worst}
