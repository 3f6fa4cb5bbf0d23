def job(records):
    n = len(records)
    sx = sy = sxx = syy = sxy = 0
    for r in records:
        x, y = r.bot_score, r.latency_ms
        sx += x
        sy += y
        sxx += x * x
        syy += y * y
        sxy += x * y
    cov = n * sxy - sx * sy
    slope = cov / (n * sxx - sx**2)
    corr = cov / ((n * sxx - sx**2) * (n * syy - sy**2)) ** 0.5
    return {"corr": corr, "slope": slope, "intercept": (sy - slope * sx) / n}
