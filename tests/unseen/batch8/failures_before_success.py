from collections import Counter


def job(records):
    user, streak = None, 0
    histogram = Counter()
    for e in records:
        if e.user_id != user:
            user, streak = e.user_id, 0
        if e.success:
            histogram[min(streak, 6)] += 1
            streak = 0
        else:
            streak += 1
    return sorted(histogram.items())
