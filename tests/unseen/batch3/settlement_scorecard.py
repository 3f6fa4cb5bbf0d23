from dataclasses import dataclass
from datetime import timedelta


@dataclass
class Scorecard:
    trades: int = 0
    failed: int = 0
    late: int = 0
    total_delay: timedelta = timedelta(0)
    worst_delay: timedelta = timedelta(0)


def job(records, grace_hours=2):
    grace = timedelta(hours=grace_hours)
    cards = {}
    for t in records:
        card = cards.setdefault(t.bank, Scorecard())
        match t.status:
            case "failed":
                card.trades += 1
                card.failed += 1
            case "settled":
                card.trades += 1
                delay = t.settled_at - t.traded_at - timedelta(days=t.tenor_days)
                if delay > grace:
                    card.late += 1
                    card.total_delay += delay
                    card.worst_delay = max(card.worst_delay, delay)
    return cards
