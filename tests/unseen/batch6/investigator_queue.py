import heapq


def job(records, investigators):
    team = [(0.0, n, 0) for n in range(investigators)]
    for c in records:
        if c.fraud_score is not None and c.fraud_score > 0.6:
            hours, who, cases = heapq.heappop(team)
            heapq.heappush(team, (hours + 2 + float(c.claimed) ** 0.5 / 10, who, cases + 1))
    return [
        {"investigator": who, "cases": cases, "hours": round(hours, 1)}
        for hours, who, cases in sorted(team)
    ]
