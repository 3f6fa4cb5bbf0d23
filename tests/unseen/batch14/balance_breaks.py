"""Safeguarding check: does each reported balance follow from the one before?"""

from collections import Counter
from decimal import Decimal


def movement(row):
    if row.declined:
        return 0
    return row.amount_pence if row.event == "topup" else -row.amount_pence


def job(records, examples=20):
    breaks = Counter()
    unexplained = Counter()
    sample = []
    prev = None
    for row in records:
        opening = prev.balance_pence if prev and prev.card_id == row.card_id else 0
        gap = row.balance_pence - opening - movement(row)
        if gap:
            breaks[row.program] += 1
            unexplained[row.program] += gap
            if len(sample) < examples:
                sample.append((row.card_id, row.seq, gap))
        prev = row
    summary = {p: (breaks[p], str(Decimal(unexplained[p]).scaleb(-2))) for p in sorted(breaks)}
    return {"by_program": summary, "examples": sample}
