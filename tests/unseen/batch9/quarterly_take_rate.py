from collections import defaultdict


def job(records, fx):
    volume, fees = defaultdict(float), defaultdict(float)
    for p in records:
        quarter = f"{p.requested_at.year}Q{(p.requested_at.month + 2) // 3}"
        volume[quarter] += float(p.gross - p.refunds) * fx[p.currency]
        fees[quarter] += float(p.fee) * fx[p.currency]
    return [(q, round(volume[q]), round(fees[q] / volume[q], 4)) for q in sorted(volume)]
