"""Who is within a few transfers of an account that took large crypto receipts?"""
from collections import Counter, defaultdict, deque


def job(records, keyword, min_amount, hops=3):
    pays = defaultdict(set)
    distance = {}
    for r in records:
        if r.kind == "transfer":
            pays[r.account_id].add(r.to_account)
        elif r.kind == "receipt" and r.amount >= min_amount:
            if keyword in (r.reference or "").lower():
                distance[r.account_id] = 0

    queue = deque(distance)
    while queue:
        account = queue.popleft()
        if distance[account] == hops:
            continue
        for other in sorted(pays[account]):
            if other not in distance:
                distance[other] = distance[account] + 1
                queue.append(other)

    foreign = Counter()
    for r in records:
        if r.party_country != "GB" and r.account_id in distance:
            foreign[distance[r.account_id]] += int(r.amount)
    return [
        {"hops": h, "accounts": n, "paid_abroad": foreign[h]}
        for h, n in sorted(Counter(distance.values()).items())
    ]
