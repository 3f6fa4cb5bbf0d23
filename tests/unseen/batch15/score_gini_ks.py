"""How well does the bureau score separate late payers? Gini and KS from binned scores."""
from collections import Counter
from itertools import accumulate, pairwise


def job(records, bin_width=10, bad_after=30):
    counts = Counter(
        (o.credit_score // bin_width * bin_width, o.days_late >= bad_after)
        for o in records
        if o.approved and o.credit_score is not None
    )
    bins = sorted({b for b, _ in counts})
    bad = list(accumulate((counts[b, True] for b in bins), initial=0))
    good = list(accumulate((counts[b, False] for b in bins), initial=0))
    curve = [(g / good[-1], b / bad[-1]) for g, b in zip(good, bad)]
    auc = sum((x2 - x1) * (y1 + y2) / 2 for (x1, y1), (x2, y2) in pairwise(curve))
    ks, at = max((abs(y - x), b) for (x, y), b in zip(curve[1:], bins))
    return {"gini": round(2 * auc - 1, 4), "ks": round(ks, 4), "ks_bin": at, "bads": bad[-1]}
