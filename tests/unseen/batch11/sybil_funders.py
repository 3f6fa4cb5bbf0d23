from collections import Counter


def job(records):
    first = {}
    for tx in records:
        if tx.tag == "exchange" or tx.failed:
            continue
        if tx.to_wallet not in first or (tx.mined_at, tx.wallet_id) < first[tx.to_wallet]:
            first[tx.to_wallet] = (tx.mined_at, tx.wallet_id)

    def origin(wallet):
        at, funder = first[wallet]
        while funder in first and first[funder][0] < at:
            at, funder = first[funder]
        return funder

    farms = Counter(map(origin, first))
    return len(farms), sorted(farms.items(), key=lambda f: (-f[1], f[0]))[:12]
