from collections import defaultdict


def job(records, min_score):
    links = defaultdict(set)
    for t in records:
        if t.risk_score is not None and t.risk_score >= min_score:
            links[t.account_id].add(t.counterparty_id)
            links[t.counterparty_id].add(t.account_id)

    seen = set()
    rings = []
    for start in sorted(links):
        if start in seen:
            continue
        seen.add(start)
        stack, size = [start], 0
        while stack:
            size += 1
            for other in links[stack.pop()] - seen:
                seen.add(other)
                stack.append(other)
        if size >= 3:
            rings.append((size, start))
    return sorted(rings, reverse=True)[:20]
