def job(records, cutoffs, minutes_per_alert):
    unscreened = len([w for w in records if w.screening_score is None])
    options = []
    for cutoff in cutoffs:
        alerts = 0
        held = 0.0
        for w in records:
            if w.screening_score is not None and w.screening_score >= cutoff:
                alerts += 1
                held += w.amount
        options.append(
            dict(
                cutoff=cutoff,
                alerts=alerts,
                value_held=round(held),
                review_hours=alerts * minutes_per_alert / 60,
            )
        )
    return {"unscreened": unscreened, "options": options}
