def job(records):
    stats = {}
    for t in records:
        if t.status == "cancelled":
            continue
        bps = (t.rate - t.mid) / t.mid * 10000
        if t.side == "sell":
            bps = bps * -1
        size = float(t.notional)
        try:
            row = stats[t.desk][t.pair]
        except KeyError:
            row = [0.0, 0.0, 0]
            stats.setdefault(t.desk, {})[t.pair] = row
        row[0] += size
        row[1] += size * bps
        if bps < 0:
            row[2] += 1

    output = []
    for desk in sorted(stats):
        for pair in sorted(stats[desk]):
            volume, weighted, losers = stats[desk][pair]
            output.append(f"{desk:<10} {pair} {weighted / volume:6.2f} bps, {losers} at a loss")
    return output
