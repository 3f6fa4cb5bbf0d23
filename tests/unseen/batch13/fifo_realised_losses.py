"""Traders with the largest realised losses, matching lots first in, first out."""

import heapq
from collections import defaultdict, deque
from itertools import groupby


def realised_cents(fills):
    lots = defaultdict(deque)
    pnl = 0
    for f in fills:
        sign = 1 if f.side == "buy" else -1
        price, left, book = round(f.price * 100), f.quantity, lots[f.symbol]
        while left and book and book[0][0] != sign:
            lot = book[0]
            matched = min(left, lot[1])
            pnl += lot[0] * matched * (price - lot[2])
            left -= matched
            lot[1] -= matched
            if lot[1] == 0:
                book.popleft()
        if left:
            book.append([sign, left, price])
        pnl -= f.fee_cents or 0
    return pnl


def job(records, top=10):
    results = (
        (realised_cents(fills), trader) for trader, fills in groupby(records, lambda f: f.trader_id)
    )
    return [(trader, cents / 100) for cents, trader in heapq.nsmallest(top, results)]
