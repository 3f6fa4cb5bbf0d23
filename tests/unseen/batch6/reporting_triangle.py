from collections import defaultdict
from itertools import accumulate


def job(records):
    triangle = defaultdict(lambda: [0] * 6)
    for c in records:
        if c.status != "denied":
            weeks = (c.reported_at - c.incident_at).days // 7
            triangle[c.incident_at.year][min(weeks, 5)] += c.claimed
    return {year: list(accumulate(row)) for year, row in sorted(triangle.items())}
