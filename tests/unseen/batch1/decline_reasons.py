from collections import Counter, defaultdict

REASONS = {"05": "do not honour", "51": "insufficient funds", "59": "suspected fraud"}


def job(records, top):
    by_country = defaultdict(Counter)
    for p in filter(lambda p: not p.approved, records):
        by_country[p.country][REASONS.get(p.decline_code, "other")] += 1
    return {country: reasons.most_common(top) for country, reasons in by_country.items()}
