def job(records):
    # how long do runs of declines on one card get?
    lengths = {}
    card = None
    run = 0
    for a in records:
        if a.card_id != card or a.approved:
            if run > 0:
                lengths[run] = lengths.get(run, 0) + 1
            run = 0
            card = a.card_id
        if not a.approved:
            run += 1
    if run > 0:
        lengths[run] = lengths.get(run, 0) + 1
    return sorted(lengths.items())
