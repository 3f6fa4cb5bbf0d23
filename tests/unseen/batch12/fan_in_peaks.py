from collections import Counter, defaultdict, deque
from datetime import timedelta


class SenderWindow:
    """Distinct senders over a trailing period."""

    def __init__(self, span):
        self.span = span
        self.events = deque()
        self.senders = Counter()

    def push(self, when, sender):
        self.events.append((when, sender))
        self.senders[sender] += 1
        while when - self.events[0][0] > self.span:
            _, old = self.events.popleft()
            self.senders[old] -= 1
            if not self.senders[old]:
                del self.senders[old]
        return len(self.senders)


def job(records, hours=24, min_senders=5):
    credits = sorted(
        (t.sent_at, t.wallet_id, t.to_wallet_id) for t in records if t.to_wallet_id is not None
    )
    windows = defaultdict(lambda: SenderWindow(timedelta(hours=hours)))
    peaks = {}
    for when, sender, receiver in credits:
        distinct = windows[receiver].push(when, sender)
        if distinct >= min_senders and (receiver not in peaks or distinct > peaks[receiver][0]):
            peaks[receiver] = (distinct, when)
    return peaks
