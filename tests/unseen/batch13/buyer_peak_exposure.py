from collections import defaultdict
from itertools import accumulate


def job(records, top=10):
    """The most we were ever owed by each buyer at one time, across all its suppliers."""
    movements = defaultdict(list)
    for inv in records:
        if inv.financed and inv.buyer_id is not None:
            movements[inv.buyer_id].append((inv.issued_at, inv.amount_cents))
            if inv.settled_at:
                movements[inv.buyer_id].append((inv.settled_at, -inv.amount_cents))

    peaks = []
    for buyer, moves in movements.items():
        moves.sort()
        balances = list(accumulate(cents for _, cents in moves))
        highest = max(balances)
        peaks.append((highest, buyer, moves[balances.index(highest)][0], balances[-1]))
    return sorted(peaks, reverse=True)[:top]
