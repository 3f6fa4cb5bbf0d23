from bisect import bisect_left


class Histogram:
    def __init__(self, edges):
        self.edges = edges
        self.counts = [0] * (len(edges) + 1)
        self.total = 0
        self.worst = 0

    def observe(self, value):
        self.counts[bisect_left(self.edges, value)] += 1
        self.total += value
        self.worst = max(self.worst, value)

    def summary(self):
        return {"counts": self.counts, "mean": self.total / sum(self.counts), "worst": self.worst}


def job(records, edges):
    methods = {name: Histogram(edges) for name in ("none", "sms", "totp", "push")}
    for login in records:
        methods[login.mfa or "none"].observe(login.latency_ms)
    return {name: h.summary() for name, h in methods.items() if h.total}
