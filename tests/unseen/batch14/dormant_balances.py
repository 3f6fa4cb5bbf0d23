# Ageing of balances by time since the cardholder last did something (fees don't count)


def band_name(days, bands):
    for b in bands:
        if days < b:
            return "under " + str(b) + " days"
    return str(bands[-1]) + " days or more"


def job(records, bands):
    as_of = max(r.at for r in records)
    ageing = {}

    def close_card(last_row, last_used):
        name = band_name((as_of - last_used).days, bands)
        cards, pence = ageing.get(name, (0, 0))
        ageing[name] = (cards + 1, pence + last_row.balance_pence)

    last_row = None
    last_used = None
    for r in records:
        if last_row is not None and r.card_id != last_row.card_id:
            close_card(last_row, last_used)
            last_used = None
        if r.event != "fee" or last_used is None:
            last_used = r.at
        last_row = r
    if last_row is not None:
        close_card(last_row, last_used)

    return {"as_of": as_of.date().isoformat(), "ageing": ageing}
