"""Back-test of a self-tuning manual review threshold over the whole portfolio."""


def job(records, start=200.0, tighten=0.8, relax=1.001):
    threshold = start
    reviewed = caught = missed = 0
    month_end = {}
    for a in sorted(records, key=lambda a: (a.authorised_at, a.card_id, a.auth_no)):
        if not a.approved:
            continue
        if a.amount >= threshold:
            reviewed += 1
            if a.charged_back:
                caught += 1
            else:
                threshold *= relax + 0.002 * threshold / a.amount
        elif a.charged_back:
            missed += 1
            threshold = tighten * threshold + (1 - tighten) * a.amount
        month_end[a.authorised_at.strftime("%b %Y")] = round(threshold, 2)
    return {"reviewed": reviewed, "caught": caught, "missed": missed, "thresholds": month_end}
