from collections import Counter, defaultdict


def job(records, floor):
    edges = {(tx.wallet_id, tx.to_wallet) for tx in records if tx.usd >= floor and not tx.failed}
    waiting, targets = Counter(), defaultdict(list)
    for a, b in edges:
        targets[a].append(b)
        waiting[b] += 1
    layer = [w for w in targets if waiting[w] == 0]
    widths = []
    while layer:
        widths.append(len(layer))
        freed = []
        for a in layer:
            for b in targets.get(a, []):
                waiting[b] -= 1
                if waiting[b] == 0:
                    freed.append(b)
        layer = freed
    return {"layers": widths, "behind_cycles": sum(n > 0 for n in waiting.values())}
