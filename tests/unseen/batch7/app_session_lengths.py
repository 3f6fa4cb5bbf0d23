from collections import Counter
from datetime import timedelta


def sessions(records, gap):
    batch = []
    for p in records:
        if batch and (p.wallet_id != batch[-1].wallet_id or p.paid_at - batch[-1].paid_at > gap):
            yield batch
            batch = []
        batch.append(p)
    if batch:
        yield batch


def job(records, gap_minutes=15):
    lengths = Counter()
    all_declined = 0
    for session in sessions(records, timedelta(minutes=gap_minutes)):
        lengths[min(len(session), 8)] += 1
        if len(session) > 1 and not any(p.approved for p in session):
            all_declined += 1
    return {"lengths": sorted(lengths.items()), "all_declined": all_declined}
