import statistics
from collections import defaultdict


def job(records):
    values = defaultdict(list)
    for r in records:
        values[r.category].append(r.gross)
    report = {}
    for category in sorted(values):
        if len(values[category]) < 4:
            continue
        q1, q2, q3 = statistics.quantiles(values[category], n=4)
        fence = q3 + 3 * (q3 - q1)
        report[category] = (q1, q2, q3, sum(v > fence for v in values[category]))
    return report
