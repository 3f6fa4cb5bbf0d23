from decimal import Decimal


def job(records, line):
    """Replay the book against one shared prime-broker line, rejecting what does not fit."""
    used = Decimal(0)
    accepted = rejected = 0
    turned_away = Decimal(0)
    for t in records:
        if t.status == "cancelled":
            continue
        change = t.notional if t.side == "buy" else -t.notional
        if abs(used + change) > line:
            rejected += 1
            turned_away += t.notional
        else:
            used += change
            accepted += 1
    return {"accepted": accepted, "rejected": rejected, "turned_away": turned_away, "used": used}
