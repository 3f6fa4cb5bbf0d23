import statistics


def job(records):
    spans = {}
    for ch in records:
        span = spans.setdefault(ch.card, [ch.charged_at, ch.charged_at])
        if ch.charged_at < span[0]:
            span[0] = ch.charged_at
        if ch.charged_at > span[1]:
            span[1] = ch.charged_at
    days = [(last - first).days for first, last in spans.values()]
    return len(days), statistics.quantiles(days, n=4), max(days)
