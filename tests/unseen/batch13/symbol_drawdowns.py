def job(records, min_fills):
    # worst peak-to-trough fall in each symbol, for setting margin haircuts
    tape = []
    for r in records:
        tape.append((r.executed_at, r.trader_id, r.fill_no, r.symbol, r.price))
    tape.sort()

    peak = {}
    worst = {}
    count = {}
    for when, _, _, symbol, price in tape:
        count[symbol] = count.get(symbol, 0) + 1
        if symbol not in peak or price > peak[symbol]:
            peak[symbol] = price
        fall = 1 - price / peak[symbol]
        if symbol not in worst or fall > worst[symbol][0]:
            worst[symbol] = (fall, when)

    output = {}
    for symbol in sorted(worst):
        if count[symbol] >= min_fills:
            output[symbol] = {
                "drawdown_pct": round(worst[symbol][0] * 100, 2),
                "at": worst[symbol][1],
            }
    return output
