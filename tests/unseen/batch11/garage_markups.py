import statistics
from collections import defaultdict


def job(records, least):
    by_peril = defaultdict(list)
    for c in records:
        by_peril[c.peril].append(c.claimed)
    usual = {peril: statistics.median_low(v) for peril, v in by_peril.items()}
    ratios = defaultdict(list)
    for c in records:
        ratios[c.garage_id].append(float(c.claimed / usual[c.peril]))
    markups = [(round(statistics.median(r), 3), g) for g, r in ratios.items() if len(r) >= least]
    return sorted(markups, reverse=True)[:12]
