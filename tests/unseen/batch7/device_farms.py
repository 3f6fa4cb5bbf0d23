from collections import defaultdict


def job(records, min_wallets=4):
    users = defaultdict(set)
    for p in records:
        users[p.device_id].add(p.wallet_id)
    farms = {
        device: len(wallets) for device, wallets in users.items() if len(wallets) >= min_wallets
    }
    return {
        "devices": len(farms),
        "wallets": len(set().union(*(users[d] for d in farms))),
        "cashback_paid": sum(p.cashback for p in records if p.device_id in farms),
        "busiest": sorted(farms.items(), key=lambda kv: (-kv[1], kv[0]))[:10],
    }
