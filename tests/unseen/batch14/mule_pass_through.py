"""Accounts that pass incoming money straight on (first in, first out)."""

from collections import defaultdict, deque
from datetime import timedelta
from itertools import groupby


def forwarded(credits, debits, window):
    waiting = deque([at, pence] for at, pence in sorted(credits))
    moved = 0
    for at, pence in debits:
        while waiting and at - waiting[0][0] > window:
            waiting.popleft()
        while pence and waiting and waiting[0][0] <= at:
            take = min(pence, waiting[0][1])
            waiting[0][1] -= take
            pence -= take
            moved += take
            if waiting[0][1] == 0:
                waiting.popleft()
    return moved


def job(records, hours, min_in, top):
    incoming = defaultdict(list)
    for p in records:
        if p.status == "settled" and p.amount >= min_in:
            incoming[p.payee_id].append((p.sent_at, round(p.amount * 100)))

    found = []
    for account, payments in groupby(records, lambda p: p.payer_id):
        if account not in incoming:
            continue
        debits = [(p.sent_at, round(p.amount * 100)) for p in payments if p.status == "settled"]
        moved = forwarded(incoming[account], debits, timedelta(hours=hours))
        if moved:
            received = sum(pence for _, pence in incoming[account])
            found.append((account, moved / 100, round(moved / received, 3)))
    return sorted(found, key=lambda f: (-f[1], f[0]))[:top]
