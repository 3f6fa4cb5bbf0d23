"""Is there any ATM with a cash-out burst? Stop at the first one, for the incident ticket."""
from collections import deque


def job(records, count=4, minutes=30, min_total=30000):
    recent = deque(maxlen=count)
    for t in records:
        if not (t.is_atm and t.kind == "withdrawal" and t.result == "ok"):
            continue
        if recent and recent[-1].terminal_id != t.terminal_id:
            recent.clear()
        recent.append(t)
        if len(recent) < count or (t.at - recent[0].at).total_seconds() > minutes * 60:
            continue
        total = sum(x.amount for x in recent)
        if total >= min_total:
            return {
                "terminal": t.terminal_id,
                "from": recent[0].at.isoformat(),
                "to": t.at.isoformat(),
                "cards": sorted({x.card_id for x in recent}),
                "total": total,
            }
    return None
