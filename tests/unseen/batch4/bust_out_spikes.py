import statistics
from collections import Counter, deque


def job(records, lookback, multiple):
    recent = deque(maxlen=lookback)
    merchant = None
    spikes = Counter()
    for r in records:
        if r.merchant_id != merchant:
            recent.clear()
            merchant = r.merchant_id
        if len(recent) == lookback and r.gross > multiple * statistics.median(recent):
            spikes[r.category] += 1
        recent.append(r.gross)
    return spikes.most_common()
