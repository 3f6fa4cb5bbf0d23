from collections import Counter, defaultdict


def month_number(when):
    return when.year * 12 + when.month - 1


def job(records):
    active = defaultdict(set)
    for o in records:
        active[o.buyer_id].add(month_number(o.placed_at))
    cohorts = defaultdict(Counter)
    for months in active.values():
        first = min(months)
        cohorts[first].update(m - first for m in months)
    return {
        f"{c // 12}-{c % 12 + 1:02d}": [n[i] for i in range(6)] for c, n in sorted(cohorts.items())
    }
