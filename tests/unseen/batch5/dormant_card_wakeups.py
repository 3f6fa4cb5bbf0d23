def job(records, quiet_days=14):
    last_seen = {}
    count = 0
    cash = 0
    longest = None
    for r in records:
        if r.card_id in last_seen:
            gap = (r.withdrawn_at - last_seen[r.card_id]).days
            if gap >= quiet_days and r.amount >= 200:
                count += 1
                cash += r.amount
                if longest is None or gap > longest["days"]:
                    longest = {"card": r.card_id, "days": gap}
        last_seen[r.card_id] = r.withdrawn_at
    return count, cash, longest
