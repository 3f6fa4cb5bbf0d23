# cards that stay under the reporting threshold each time but go over it in a week, at 2+ places


def job(records, threshold=100000):
    totals = {}
    places = {}
    for r in records:
        if r.kind != "deposit" or r.result != "ok" or r.amount >= threshold:
            continue
        year, week, _ = r.at.isocalendar()
        k = "{}|{}-W{:02d}".format(r.card_id, year, week)
        totals[k] = totals.get(k, 0) + r.amount
        places.setdefault(k, set()).add(r.terminal_id)

    alerts = []
    for k in totals:
        if totals[k] >= threshold and len(places[k]) >= 2:
            card, week = k.split("|")
            alerts.append((totals[k], int(card), week, len(places[k])))
    alerts.sort()
    alerts.reverse()
    return len(alerts), alerts[:50]
