"""Cards that are loaded and then emptied at a cash machine straight away."""

import heapq
import itertools
from datetime import timedelta


class DrainTracker:
    def __init__(self, window, share, min_load):
        self.window, self.share, self.min_load = window, share, min_load
        self.opened = None
        self.loaded = self.withdrawn = 0
        self.cycles = self.cashed_out = 0

    def feed(self, e):
        if self.opened and e.at - self.opened > self.window:
            self.opened = None
        if e.event == "topup":
            if self.opened is None:
                self.opened, self.loaded, self.withdrawn = e.at, 0, 0
            self.loaded += e.amount_pence
        elif e.event == "atm" and self.opened:
            self.withdrawn += e.amount_pence
            if self.loaded >= self.min_load and self.withdrawn >= self.share * self.loaded:
                self.cycles += 1
                self.cashed_out += self.withdrawn
                self.opened = None


def job(records, hours, share, min_load, top):
    def cards():
        for card, events in itertools.groupby(records, key=lambda e: e.card_id):
            tracker = DrainTracker(timedelta(hours=hours), share, min_load)
            for e in events:
                if not e.declined:
                    tracker.feed(e)
            if tracker.cycles:
                yield {"card": card, "cycles": tracker.cycles, "pence": tracker.cashed_out}

    return heapq.nlargest(top, cards(), key=lambda c: (c["pence"], -c["card"]))
