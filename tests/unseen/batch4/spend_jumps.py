import heapq


def jumps(records, alpha, factor):
    card = None
    for r in records:
        if r.card_id != card:
            card, average, seen = r.card_id, r.amount, 1
            continue
        if seen >= 5 and r.amount > factor * average:
            yield round(r.amount / average, 2), card, r.auth_at
        average += alpha * (r.amount - average)
        seen += 1


def job(records, alpha, factor):
    return heapq.nlargest(20, jumps(records, alpha, factor))
