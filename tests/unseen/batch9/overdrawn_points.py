from collections import defaultdict


def job(records):
    balance, lowest = defaultdict(int), defaultdict(int)
    for r in records:
        balance[r.member_id] += -r.points if r.kind == "redeem" else r.points
        lowest[r.member_id] = min(lowest[r.member_id], balance[r.member_id])
    below = [v for v in lowest.values() if v < 0]
    return {"members": len(below), "points": -sum(below), "liability": sum(balance.values())}
