def job(records, home, min_amount, wanted):
    # audit only asked for a few examples, so stop once we have enough
    examples = []
    for r in records:
        if r.entry_mode != "magstripe" or not r.approved:
            continue
        if r.country is None or r.country == home:
            continue
        if r.amount >= min_amount:
            day = r.authorised_at.strftime("%d/%m/%Y")
            examples.append("card %d: %.2f in %s on %s" % (r.card_id, r.amount, r.country, day))
            if len(examples) == wanted:
                break
    return examples
