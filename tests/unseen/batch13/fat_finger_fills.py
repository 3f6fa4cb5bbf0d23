"""Fills that dwarf the trader's own recent ticket size."""


def job(records, alpha=0.2, multiple=10, warmup=5):
    typical = {}
    seen = {}
    alerts = []
    for f in records:
        notional = f.quantity * f.price
        usual = typical.get(f.trader_id, notional)
        if seen.get(f.trader_id, 0) >= warmup and notional > multiple * usual:
            alerts.append((f.trader_id, f.fill_no, f.symbol, round(notional / usual, 1)))
        typical[f.trader_id] = usual + alpha * (notional - usual)
        seen[f.trader_id] = seen.get(f.trader_id, 0) + 1
    return alerts
