from collections import defaultdict


def job(records, prior):
    sales, backs = defaultdict(int), defaultdict(int)
    for ch in records:
        match (ch.error, ch.chargeback):
            case (None, True):
                sales[ch.bin] += 1
                backs[ch.bin] += 1
            case (None, False):
                sales[ch.bin] += 1
    base = sum(backs.values()) / sum(sales.values())
    smooth = {b: (backs[b] + prior * base) / (n + prior) for b, n in sales.items()}
    return [(b, round(smooth[b], 5)) for b in sorted(smooth, key=lambda b: (-smooth[b], b))[:12]]
