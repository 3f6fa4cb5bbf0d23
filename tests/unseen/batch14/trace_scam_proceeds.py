"""Follow reported scam money onward, only through payments made after it arrived."""

from collections import Counter
from datetime import timedelta


def note_arrival(arrivals, payment):
    earlier = arrivals.get(payment.payee_id)
    if earlier is None or payment.sent_at < earlier:
        arrivals[payment.payee_id] = payment.sent_at


def job(records, max_hops=3, days=10, min_amount=100.0):
    frontier = {}
    for p in records:
        if p.scam_reported:
            note_arrival(frontier, p)

    reached = set(frontier)
    generations = [{"generation": 1, "accounts": len(frontier)}]
    limit = timedelta(days=days)
    while frontier and len(generations) <= max_hops:
        onward, banks = {}, Counter()
        for p in records:
            arrived = frontier.get(p.payer_id)
            if arrived is None or p.status != "settled" or p.amount < min_amount:
                continue
            if arrived < p.sent_at <= arrived + limit and p.payee_id not in reached:
                note_arrival(onward, p)
                banks[p.payee_bank] += round(p.amount * 100)
        generations.append(
            {
                "generation": len(generations) + 1,
                "accounts": len(onward),
                "pence_by_bank": dict(sorted(banks.items())),
            }
        )
        reached.update(onward)
        frontier = onward
    return generations
