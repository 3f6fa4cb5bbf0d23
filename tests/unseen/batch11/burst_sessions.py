from collections import Counter


def sessions(records, idle):
    batch = []
    for tx in records:
        if batch and (
            tx.wallet_id != batch[-1].wallet_id
            or (tx.mined_at - batch[-1].mined_at).total_seconds() > idle
        ):
            yield batch
            batch = []
        batch.append(tx)
    if batch:
        yield batch


def job(records, idle):
    return sorted(Counter(min(len(s), 10) for s in sessions(records, idle)).items())
