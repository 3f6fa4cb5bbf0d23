from collections import deque
from datetime import timedelta


def job(records, minutes=20, min_cards=3, max_amount=2.0):
    """One alert per merchant: the first time many different cards try tiny amounts."""
    span = timedelta(minutes=minutes)
    alerts = []
    window = deque()
    current = None
    alerted = False

    for txn in records:
        if txn.merchant_id != current:
            current = txn.merchant_id
            window.clear()
            alerted = False
        if alerted or txn.amount > max_amount:
            continue
        window.append(txn)
        while txn.ts - window[0].ts > span:
            window.popleft()
        cards = {t.card_id for t in window}
        declines = [t.decline_code for t in window if not t.approved]
        if len(cards) >= min_cards and len(declines) * 2 >= len(window):
            alerts.append(
                dict(
                    merchant=current,
                    started=window[0].ts.isoformat(),
                    cards=len(cards),
                    codes=sorted(set(declines)),
                )
            )
            alerted = True
    return alerts
