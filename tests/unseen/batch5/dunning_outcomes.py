from collections import Counter


class Dunning:
    def __init__(self):
        self.subscriber = None
        self.cause = None
        self.outcomes = Counter()

    def close(self, how):
        if self.cause is not None:
            self.outcomes[self.cause, how] += 1
            self.cause = None

    def feed(self, charge):
        if charge.subscriber_id != self.subscriber:
            self.close("unresolved")
            self.subscriber = charge.subscriber_id
        if charge.status != "failed":
            self.close(f"recovered on try {charge.attempt}")
        elif charge.attempt == 4:
            self.close("written off")
        elif self.cause is None:
            self.cause = charge.decline_code


def job(records):
    tracker = Dunning()
    for charge in records:
        tracker.feed(charge)
    tracker.close("unresolved")
    return sorted(tracker.outcomes.items())
