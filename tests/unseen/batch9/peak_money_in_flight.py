from decimal import Decimal


def job(records):
    events = []
    for p in records:
        if p.paid_at and p.currency == "EUR":
            events.append((p.requested_at, p.gross))
            events.append((p.paid_at, -p.gross))
    events.sort()
    level = peak = Decimal(0)
    when = None
    for at, change in events:
        level += change
        if level > peak:
            peak, when = level, at
    return peak, when
