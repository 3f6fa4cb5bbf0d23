from collections import Counter


def job(records):
    inflow = Counter()
    for t in records:
        inflow[t.receiver] += t.cents
    values = sorted(inflow.values())
    n, total = len(values), sum(values)
    gini = 2 * sum(i * v for i, v in enumerate(values, 1)) / (n * total) - (n + 1) / n
    return {"receivers": n, "gini": round(gini, 5), "top10": sum(values[-10:]) / total}
