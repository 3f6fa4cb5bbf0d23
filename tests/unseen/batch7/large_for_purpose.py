from collections import Counter
from statistics import fmean


def purpose(t):
    return (t.purpose or "unstated").strip().lower()


def job(records, times=4):
    purposes = sorted({purpose(t) for t in records})
    mean = {p: fmean(t.amount for t in records if purpose(t) == p) for p in purposes}
    large = Counter(purpose(t) for t in records if t.amount > times * mean[purpose(t)])
    return [(p, round(mean[p], 2), large[p]) for p in purposes]
