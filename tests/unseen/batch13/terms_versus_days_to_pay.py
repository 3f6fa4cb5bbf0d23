"""Do longer terms mean later payment? Least squares of days-to-pay on terms, by sector."""

import math


def fit(n, sx, sy, sxx, syy, sxy):
    var_x, var_y, cov = n * sxx - sx**2, n * syy - sy**2, n * sxy - sx * sy
    if var_x == 0 or var_y == 0:
        return None
    slope = cov / var_x
    return {
        "n": n,
        "slope": round(slope, 4),
        "intercept": round((sy - slope * sx) / n, 2),
        "r": round(cov / math.sqrt(var_x * var_y), 4),
    }


def job(records):
    sums = {}
    for inv in records:
        if inv.settled_at is None:
            continue
        x, y = inv.terms_days, (inv.settled_at - inv.issued_at).days
        so_far = sums.get(inv.sector, (0,) * 6)
        sums[inv.sector] = tuple(a + b for a, b in zip(so_far, (1, x, y, x * x, y * y, x * y)))
    return {sector: fit(*totals) for sector, totals in sums.items()}
