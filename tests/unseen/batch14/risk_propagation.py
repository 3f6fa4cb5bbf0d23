"""Personalised PageRank from reported accounts, to find their unreported associates."""

from collections import Counter, defaultdict


class PaymentGraph:
    def __init__(self, payments):
        self.out = defaultdict(Counter)
        self.reports = Counter()
        for p in payments:
            if p.scam_reported:
                self.reports[p.payee_id] += 1
            elif p.status == "settled":
                self.out[p.payer_id][p.payee_id] += p.amount

    def rank(self, rounds, damping):
        total = self.reports.total()
        restart = {account: n / total for account, n in self.reports.items()}
        score = dict(restart)
        for _ in range(rounds):
            following = defaultdict(float, {a: (1 - damping) * s for a, s in restart.items()})
            for account, mass in score.items():
                edges = self.out.get(account)
                if edges:
                    per_pound = damping * mass / edges.total()
                    for payee, amount in edges.items():
                        following[payee] += per_pound * amount
            score = following
        return score


def job(records, rounds=5, damping=0.8, top=25):
    graph = PaymentGraph(records)
    scores = graph.rank(rounds, damping)
    unreported = [(a, round(s * 1e6, 2)) for a, s in scores.items() if a not in graph.reports]
    return sorted(unreported, key=lambda pair: (-pair[1], pair[0]))[:top]
