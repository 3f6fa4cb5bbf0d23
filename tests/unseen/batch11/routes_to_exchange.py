from collections import defaultdict


def job(records, floor):
    payers, tags = defaultdict(set), {}
    for tx in records:
        if tx.tag:
            tags[tx.wallet_id] = tx.tag
        if tx.usd >= floor and not tx.failed:
            payers[tx.to_wallet].add(tx.wallet_id)
    onward = {w: None for w, tag in tags.items() if tag == "exchange"}
    level = sorted(onward)
    while level:
        following = []
        for wallet in level:
            for payer in payers[wallet]:
                if payer not in onward:
                    onward[payer] = wallet
                    following.append(payer)
        level = sorted(following)
    routes = []
    for wallet, tag in tags.items():
        if tag == "sanctioned" and wallet in onward:
            route = [wallet]
            while onward[route[-1]] is not None:
                route.append(onward[route[-1]])
            routes.append(route)
    return len(routes), sorted(routes, key=lambda r: (-len(r), r))[:8]
