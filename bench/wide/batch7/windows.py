"""State over one stream of events. Feed these in time order."""

from collections import deque


class SlidingWindow:
    """The events of the last `span`, both ends included."""

    def __init__(self, span):
        self.span = span
        self._events = deque()
        self.total = 0

    def expire(self, now):
        while self._events and now - self._events[0][0] > self.span:
            _, value = self._events.popleft()
            self.total -= value

    def add(self, ts, value=1):
        self.expire(ts)
        self._events.append((ts, value))
        self.total += value

    def __len__(self):
        return len(self._events)


class Ewma:
    def __init__(self, alpha):
        self.alpha = alpha
        self.value = None
        self.samples = 0

    def update(self, x):
        if self.value is None:
            self.value = x
        else:
            self.value = self.alpha * x + (1 - self.alpha) * self.value
        self.samples += 1


def sessions(rows, gap):
    """Splits payments into lists wherever more than `gap` passes between two of them."""
    current = []
    for p in rows:
        if current and p.ts - current[-1].ts > gap:
            yield current
            current = []
        current.append(p)
    if current:
        yield current
