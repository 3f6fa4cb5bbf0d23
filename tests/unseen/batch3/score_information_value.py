import math


def job(records, band_width=50):
    bands = {}
    for r in records:
        if r.score is None:
            band = "no score"
        else:
            low = r.score // band_width * band_width
            band = "%d-%d" % (low, low + band_width - 1)
        if band not in bands:
            bands[band] = [0, 0]
        if r.days_late > 14:
            bands[band][1] += 1
        else:
            bands[band][0] += 1

    goods = sum(v[0] for v in bands.values())
    bads = sum(v[1] for v in bands.values())
    iv = 0
    woe = {}
    for band, (good, bad) in sorted(bands.items()):
        # half a case added so that empty cells don't blow up the log
        g = (good + 0.5) / (goods + 0.5)
        b = (bad + 0.5) / (bads + 0.5)
        woe[band] = round(math.log(g / b), 4)
        iv += (g - b) * math.log(g / b)
    return {"iv": round(iv, 4), "woe": woe}
