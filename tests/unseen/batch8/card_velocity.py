"""Cards that breach the velocity rule most often."""
import heapq
from collections import deque
from datetime import timedelta
from itertools import groupby
from operator import attrgetter


def job(records, minutes, limit):
    span = timedelta(minutes=minutes)
    breaches = []
    for card, auths in groupby(records, key=attrgetter("card_id")):
        window, hits = deque(), 0
        for a in auths:
            window.append(a.at)
            while a.at - window[0] > span:
                window.popleft()
            hits += len(window) >= limit
        if hits:
            breaches.append((hits, card))
    return len(breaches), heapq.nlargest(15, breaches)
