def job(records, pair):
    bars = {}
    for t in records:
        if t.pair != pair or t.tenor_days > 2:
            continue
        ym = (t.traded_at.year, t.traded_at.month)
        tick = (t.traded_at, t.rate)
        bar = bars.get(ym)
        if bar is None:
            bar = bars[ym] = dict(first=tick, last=tick, high=t.rate, low=t.rate, pv=0.0, v=0.0)
        bar["first"] = min(bar["first"], tick)
        bar["last"] = max(bar["last"], tick)
        bar["high"] = max(bar["high"], t.rate)
        bar["low"] = min(bar["low"], t.rate)
        bar["pv"] += t.rate * float(t.notional)
        bar["v"] += float(t.notional)
    return [
        (ym, b["first"][1], b["high"], b["low"], b["last"][1], round(b["pv"] / b["v"], 5))
        for ym, b in sorted(bars.items())
    ]
