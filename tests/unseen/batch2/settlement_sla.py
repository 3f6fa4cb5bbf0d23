from datetime import timedelta


class RailStats:
    def __init__(self, target):
        self.target = timedelta(hours=target)
        self.count = 0
        self.late = 0
        self.waited = timedelta()
        self.longest = timedelta()

    def observe(self, delay):
        self.count += 1
        self.waited += delay
        self.longest = max(self.longest, delay)
        if delay > self.target:
            self.late += 1

    def summary(self):
        return {
            "late": self.late,
            "of": self.count,
            "mean": str(self.waited / max(self.count, 1)),
            "longest": str(self.longest),
        }


def job(records, hours):
    rails = {rail: RailStats(target) for rail, target in hours.items()}
    for p in records:
        if p.settled_at:
            rails[p.rail].observe(p.settled_at - p.created_at)
    return {rail: stats.summary() for rail, stats in rails.items()}
