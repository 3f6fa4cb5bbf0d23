from collections import Counter


def job(records, days):
    opened = {}
    for o in records:
        if o.seller_id not in opened or o.placed_at < opened[o.seller_id]:
            opened[o.seller_id] = o.placed_at
    table = {True: Counter(), False: Counter()}
    for o in records:
        table[(o.placed_at - opened[o.seller_id]).days < days][o.outcome] += 1
    return {"new sellers": dict(table[True]), "established": dict(table[False])}
