def job(records):
    cloned = {r.card_id for r in records if r.entry_mode == "magstripe" and r.country != "GB"}
    visitors = {}
    for r in records:
        if r.country == "GB":
            visitors.setdefault(r.atm_id, set()).add(r.card_id)
    ranking = [
        (round(len(cards & cloned) / len(cards), 4), len(cards), atm)
        for atm, cards in visitors.items()
        if len(cards) >= 10
    ]
    return sorted(ranking, reverse=True)[:15]
