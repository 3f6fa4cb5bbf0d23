from collections import defaultdict


def job(records, min_amount):
    links = defaultdict(set)
    for w in records:
        me = ("account", w.account_id)
        others = []
        if w.device is not None:
            others.append(("device", w.device.hex()))
        if w.amount >= min_amount:
            others.append(("payee", w.counterparty_id))
        for other in others:
            links[me].add(other)
            links[other].add(me)

    seen = set()
    rings = []
    for start in links:
        if start in seen:
            continue
        seen.add(start)
        stack, members = [start], []
        while stack:
            node = stack.pop()
            if node[0] == "account":
                members.append(node[1])
            fresh = links[node] - seen
            seen |= fresh
            stack.extend(fresh)
        if len(members) > 1:
            rings.append(sorted(members))
    return {"nodes": len(links), "rings": sorted(rings, key=lambda m: (-len(m), m))[:20]}
