# If we had blocked a payee N days after the first scam payment to it, what would we have
# saved, and how many genuine customers would we have stopped?
from datetime import timedelta


def job(records, delays_days):
    first_scam = {}
    for r in records:
        if r.scam_reported:
            first_scam[r.payee_id] = min(r.sent_at, first_scam.get(r.payee_id, r.sent_at))

    saved = dict.fromkeys(delays_days, 0)
    annoyed = {d: set() for d in delays_days}
    total_lost = 0
    for r in records:
        if r.status != "settled" or r.payee_id not in first_scam:
            continue
        pence = int(round(r.amount * 100))
        if r.scam_reported:
            total_lost += pence
        for d in delays_days:
            if r.sent_at > first_scam[r.payee_id] + timedelta(days=d):
                if r.scam_reported:
                    saved[d] += pence
                else:
                    annoyed[d].add(r.payer_id)

    answer = []
    for d in delays_days:
        share = round(100 * saved[d] / total_lost, 1) if total_lost else 0.0
        answer.append(
            {"delay": d, "saved": saved[d] / 100, "percent": share, "customers": len(annoyed[d])}
        )
    return answer
