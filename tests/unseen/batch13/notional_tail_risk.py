"""Quartiles, tail quantile and expected shortfall of fill size, cash against margin."""

from statistics import mean, quantiles


def describe(values, level):
    if len(values) < 2:
        return None
    ordered = sorted(values)
    cut = min(len(ordered) - 1, int(level * len(ordered)))
    return {
        "quartiles": [round(q, 2) for q in quantiles(ordered, n=4)],
        "tail_from": ordered[cut],
        "tail_mean": round(mean(ordered[cut:]), 2),
    }


def job(records, level=0.99):
    cash = [round(f.price * f.quantity, 2) for f in records if not f.on_margin]
    margin = [round(f.price * f.quantity, 2) for f in records if f.on_margin]
    return {"cash": describe(cash, level), "margin": describe(margin, level)}
