"""Simulate one shared fund that advances on invoices first come, first served."""

import heapq


def job(records, fund_cents, advance_pct=80, fee_bps=150):
    cash = fund_cents
    due_back = []
    funded = refused = never_repaid = 0
    first_refusal = None
    requests = sorted((inv for inv in records if inv.financed), key=lambda inv: inv.issued_at)
    for inv in requests:
        while due_back and due_back[0][0] <= inv.issued_at:
            cash += heapq.heappop(due_back)[1]
        advance = inv.amount_cents * advance_pct // 100
        if advance > cash:
            refused += 1
            first_refusal = first_refusal or inv.issued_at
            continue
        cash -= advance
        funded += 1
        if inv.settled_at is None:
            never_repaid += advance
        else:
            heapq.heappush(due_back, (inv.settled_at, advance + advance * fee_bps // 10_000))
    return {
        "funded": funded,
        "refused": refused,
        "first_refusal": first_refusal,
        "never_repaid_cents": never_repaid,
        "closing_cash_cents": cash,
    }
