"""How well does the bureau score separate missed instalments from paid ones?"""

from dataclasses import dataclass


@dataclass
class Band:
    good: int = 0
    bad: int = 0


def job(records, band=25):
    bands = {}
    unscored = 0
    for r in records:
        if r.bureau_score is None:
            unscored += 1
            continue
        b = bands.setdefault(r.bureau_score // band * band, Band())
        if r.paid_at is None:
            b.bad += 1
        else:
            b.good += 1

    goods = sum(b.good for b in bands.values())
    bads = sum(b.bad for b in bands.values())
    if not goods or not bads:
        return {"ks": None, "cutoff": None, "unscored": unscored}
    ks, cutoff, good_so_far, bad_so_far = 0.0, None, 0, 0
    for low in sorted(bands):
        good_so_far += bands[low].good
        bad_so_far += bands[low].bad
        gap = abs(bad_so_far / bads - good_so_far / goods)
        if gap > ks:
            ks, cutoff = gap, low + band
    return {"ks": round(ks, 4), "cutoff": cutoff, "unscored": unscored}
