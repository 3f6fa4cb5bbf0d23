from dataclasses import dataclass
from datetime import datetime


@dataclass(frozen=True)
class Alert:
    account_id: int
    woke_at: datetime
    idle_days: int
    amount: float


def job(records, quiet_days, min_amount):
    last_seen = {}
    alerts = []
    for w in records:
        if w.account_id in last_seen:
            idle = (w.sent_at - last_seen[w.account_id]).days
            if idle >= quiet_days and w.amount >= min_amount:
                alerts.append(Alert(w.account_id, w.sent_at, idle, w.amount))
        last_seen[w.account_id] = w.sent_at
    alerts.sort(key=lambda a: (-a.amount, a.account_id))
    return len(alerts), alerts[:25]
