import statistics


def job(records, tail):
    outflows = [-p.pence for p in records if p.pence < 0]
    outflows.sort(reverse=True)
    k = max(1, int(len(outflows) * tail))
    return {
        "var": outflows[k - 1],
        "shortfall": sum(outflows[:k]) / k,
        "median": statistics.median(outflows),
    }
