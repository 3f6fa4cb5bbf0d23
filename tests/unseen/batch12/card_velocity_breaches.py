from collections import deque
from datetime import timedelta
from itertools import groupby
from operator import attrgetter


def job(records, minutes=10, max_auths=4):
    """Cards that went over max_auths in a rolling window, with their worst moment."""
    span = timedelta(minutes=minutes)
    breaches = []
    for card, auths in groupby(records, key=attrgetter("card_id")):
        window = deque()
        peak, peak_at = 0, None
        for auth in auths:
            window.append(auth.authorised_at)
            while auth.authorised_at - window[0] > span:
                window.popleft()
            if len(window) > peak:
                peak, peak_at = len(window), auth.authorised_at
        if peak > max_auths:
            breaches.append((card, peak, peak_at))
    return breaches
