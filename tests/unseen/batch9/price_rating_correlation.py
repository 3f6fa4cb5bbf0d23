import math


def job(records):
    n = sx = sy = sxx = syy = sxy = 0
    for o in records:
        if o.stars is None:
            continue
        x, y = math.log(o.price), o.stars
        n += 1
        sx += x
        sy += y
        sxx += x * x
        syy += y * y
        sxy += x * y
    return n, round((n * sxy - sx * sy) / math.sqrt((n * sxx - sx**2) * (n * syy - sy**2)), 5)
