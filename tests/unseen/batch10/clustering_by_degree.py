from collections import Counter, defaultdict


def job(records):
    friends = defaultdict(set)
    for p in records:
        if p.other_account and p.other_account != p.account_id:
            friends[p.account_id].add(p.other_account)
            friends[p.other_account].add(p.account_id)
    closed, possible = Counter(), Counter()
    for mine in friends.values():
        band = len(mine).bit_length()
        closed[band] += sum(len(mine & friends[f]) for f in mine)
        possible[band] += len(mine) * (len(mine) - 1)
    return {2**b: round(closed[b] / n, 4) for b, n in sorted(possible.items()) if n}
