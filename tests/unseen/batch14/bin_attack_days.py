import statistics


def job(records, min_declines=2, top=25):
    # days on which one BIN had far more cards declined than it normally does
    data = {}
    for r in records:
        if r.decline_code is None:
            continue
        day = str(r.ts.date())
        if r.card_bin not in data:
            data[r.card_bin] = {}
        if day not in data[r.card_bin]:
            data[r.card_bin][day] = [set(), set()]
        data[r.card_bin][day][0].add(r.card_id)
        data[r.card_bin][day][1].add(r.merchant_id)

    result = []
    for card_bin in data:
        normal = statistics.median([len(v[0]) for v in data[card_bin].values()])
        for day in data[card_bin]:
            cards, merchants = data[card_bin][day]
            if len(cards) >= min_declines and len(cards) > normal:
                result.append([round(len(cards) / normal, 2), card_bin, day, len(merchants)])
    result.sort(reverse=True)
    return result[:top]
