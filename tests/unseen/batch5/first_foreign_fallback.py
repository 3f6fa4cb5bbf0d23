def job(records, minimum=150):
    # audit only wants one example, with where it sits in the extract
    for line, r in enumerate(records, start=1):
        if r.country != "GB" and r.entry_mode == "magstripe":
            if r.outcome == "ok" and r.amount >= minimum:
                return f"line {line}: card {r.card_id} took {r.amount} in {r.city} on {r.withdrawn_at:%d %b %Y}"
    return "no example found"
