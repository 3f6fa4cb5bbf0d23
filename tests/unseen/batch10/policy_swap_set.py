from collections import defaultdict


def passes(a, min_score, max_ratio):
    if not a.income:
        return False
    return a.score >= min_score and a.requested / a.income <= max_ratio


def job(records, min_score, max_ratio):
    cells = defaultdict(lambda: dict(n=0, amount=0, bad=0))
    for a in records:
        cell = cells[a.approved, passes(a, min_score, max_ratio)]
        cell["n"] += 1
        cell["amount"] += a.requested
        cell["bad"] += bool(a.defaulted)
    return sorted(cells.items())
