import math


def job(records):
    # do bigger tickets really get tighter prices?
    n = 0
    sx = sy = sxx = syy = sxy = 0.0
    for t in records:
        if t.status == "cancelled":
            continue
        x = math.log10(float(t.notional))
        y = abs(t.rate / t.mid - 1) * 1e4
        n += 1
        sx += x
        sy += y
        sxx += x * x
        syy += y * y
        sxy += x * y
    slope = (n * sxy - sx * sy) / (n * sxx - sx**2)
    r = (n * sxy - sx * sy) / math.sqrt((n * sxx - sx**2) * (n * syy - sy**2))
    return {"n": n, "slope": slope, "intercept": (sy - slope * sx) / n, "r": r}
