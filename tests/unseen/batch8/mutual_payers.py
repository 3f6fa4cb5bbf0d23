from collections import defaultdict


def job(records):
    flow = defaultdict(int)
    for t in records:
        if t.status == "ok":
            flow[t.sender, t.receiver] += t.cents
    mutual = [(min(v, flow[b, a]), a, b) for (a, b), v in flow.items() if a < b and (b, a) in flow]
    return {"pairs": len(mutual), "top": sorted(mutual, reverse=True)[:15]}
