from itertools import groupby


def busiest_window(times, days):
    best = start = 0
    for end, when in enumerate(times):
        while (when - times[start]).days >= days:
            start += 1
        best = max(best, end - start + 1)
    return best


def job(records, limit=1000, days=7):
    near = (t for t in records if 0.9 * limit <= t.amount < limit)
    scores = {
        sender: busiest_window([t.sent_at for t in transfers], days)
        for sender, transfers in groupby(near, key=lambda t: t.sender_id)
    }
    suspects = sorted((s for s in scores if scores[s] >= 3), key=scores.get, reverse=True)
    return len(suspects), [(s, scores[s]) for s in suspects[:20]]
