import math


def job(records, sigmas):
    total = 0.0
    n = 0
    for r in records:
        if r.risk_score is not None:
            total += r.risk_score
            n += 1
    mean = total / n

    squares = 0.0
    for r in records:
        if r.risk_score is not None:
            squares += (r.risk_score - mean) ** 2
    sd = math.sqrt(squares / (n - 1))

    # where do the outliers come from?
    by_channel = {}
    for r in records:
        if r.risk_score is not None and r.risk_score > mean + sigmas * sd:
            by_channel[r.channel] = by_channel.get(r.channel, 0) + 1
    return round(mean, 4), round(sd, 4), by_channel
