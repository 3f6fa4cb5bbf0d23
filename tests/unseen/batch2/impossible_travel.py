from collections import Counter

CARD_PRESENT = {"chip", "contactless", "swipe"}


def job(records, minutes):
    last_seen = {}
    routes = Counter()
    for a in records:
        if a.entry_mode not in CARD_PRESENT:
            continue
        if a.card_id in last_seen:
            country, when = last_seen[a.card_id]
            if country != a.country and (a.at - when).total_seconds() < minutes * 60:
                routes[country, a.country] += 1
        last_seen[a.card_id] = (a.country, a.at)
    return routes.most_common(15)
