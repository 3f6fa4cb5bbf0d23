from collections import Counter, deque
from datetime import timedelta
from itertools import groupby
from operator import attrgetter


def peak(auths, span):
    window = deque()
    best = 0
    for a in auths:
        window.append(a.auth_at)
        while a.auth_at - window[0] > span:
            window.popleft()
        best = max(best, len(window))
    return best


def job(records, minutes=10):
    span = timedelta(minutes=minutes)
    peaks = Counter(peak(auths, span) for _, auths in groupby(records, attrgetter("card_id")))
    return sorted(peaks.items())
