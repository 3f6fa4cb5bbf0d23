def job(records, minutes=10):
    client = None
    previous = {}
    by_desk = {}
    biggest = None
    for t in records:
        if t.client_id != client:
            client = t.client_id
            previous = {}
        before = previous.get(t.pair)
        previous[t.pair] = t
        if before is None or before.side == t.side:
            continue
        if (t.traded_at - before.traded_at).total_seconds() / 60 <= minutes:
            by_desk[t.desk] = by_desk.get(t.desk, 0) + 1
            matched = min(t.notional, before.notional)
            if biggest is None or matched > biggest[0]:
                biggest = (matched, t.client_id, before.trade_no, t.trade_no)
    return {"reversals": by_desk, "biggest": biggest}
