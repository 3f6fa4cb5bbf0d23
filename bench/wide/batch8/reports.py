"""Builders for the finance pack."""

from collections import defaultdict
from decimal import Decimal


class Pivot:
    def __init__(self):
        self._cells = defaultdict(lambda: defaultdict(int))

    def add(self, row, column, value=1):
        self._cells[row][column] += value

    def table(self, total_label="total"):
        return {
            row: {**dict(sorted(cells.items())), total_label: sum(cells.values())}
            for row, cells in sorted(self._cells.items())
        }


class Ledger:
    """Double entry, with one book for each currency."""

    def __init__(self):
        self.debits = defaultdict(Decimal)
        self.credits = defaultdict(Decimal)

    def post(self, debit, credit, amount, currency):
        if amount < 0:
            raise ValueError(f"negative posting of {amount} {currency}")
        self.debits[currency, debit] += amount
        self.credits[currency, credit] += amount

    def balances(self):
        keys = sorted(self.debits.keys() | self.credits.keys())
        return [(*key, self.debits[key], self.credits[key]) for key in keys]


class Report:
    """Subclasses say what is included, how it is grouped and what is summed."""

    def include(self, p):
        return True

    def key(self, p):
        raise NotImplementedError

    def measures(self, p):
        raise NotImplementedError

    def run(self, payments):
        totals = {}
        for p in filter(self.include, payments):
            line = totals.setdefault(self.key(p), {})
            for name, value in self.measures(p).items():
                line[name] = line.get(name, 0) + value
        return dict(sorted(totals.items()))
