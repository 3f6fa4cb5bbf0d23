from collections import defaultdict


def job(records, last):
    reviews = defaultdict(list)
    for o in records:
        if o.stars is not None:
            reviews[o.seller_id].append((o.placed_at, o.stars))
    drops = []
    for seller, history in reviews.items():
        if len(history) >= 2 * last:
            stars = [s for _, s in sorted(history)]
            before, after = stars[:-last], stars[-last:]
            drops.append((round(sum(after) / last - sum(before) / len(before), 3), seller))
    return sorted(drops)[:15]
