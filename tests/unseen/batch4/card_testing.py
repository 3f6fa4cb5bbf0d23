def job(records, probes=3):
    # a few tiny payments and then a big one
    last_card = None
    tiny = 0
    cases = 0
    biggest = []
    for r in records:
        if r.card_id != last_card:
            last_card = r.card_id
            tiny = 0
        if r.amount < 2:
            tiny = tiny + 1
        else:
            if tiny >= probes and r.amount > 100:
                cases = cases + 1
                biggest.append((r.amount, r.card_id, tiny))
            tiny = 0
    biggest.sort(reverse=True)
    return {"cases": cases, "biggest": biggest[:15]}
