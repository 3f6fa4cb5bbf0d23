import heapq
from collections import namedtuple

Line = namedtuple("Line", "account transfer amount currency country")


def job(records, countries, n):
    watch = set(countries)
    candidates = (r for r in records if r.country in watch and r.status != "rejected")
    biggest = heapq.nlargest(n, candidates, key=lambda r: r.amount)
    return [Line(r.account_id, r.transfer_id, r.amount, r.currency, r.country) for r in biggest]
