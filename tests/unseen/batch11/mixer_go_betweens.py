from collections import Counter


def job(records):
    tag = {tx.wallet_id: tx.tag for tx in records if tx.tag is not None}
    from_mixer, to_exchange = Counter(), Counter()
    for tx in records:
        if tx.tag == "mixer":
            from_mixer[tx.to_wallet] += tx.usd
        if tag.get(tx.to_wallet) == "exchange":
            to_exchange[tx.wallet_id] += tx.usd
    both = from_mixer & to_exchange
    return len(both), sorted(((round(v, 2), w) for w, v in both.items()), reverse=True)[:15]
