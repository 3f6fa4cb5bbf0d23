def job(records):
    weighted = {}
    value = {}
    for r in records:
        if r.paid_at is None:
            continue
        if r.terms_days not in value:
            weighted[r.terms_days] = 0
            value[r.terms_days] = 0
        weighted[r.terms_days] += r.net * (r.paid_at - r.issued_at).days
        value[r.terms_days] += r.net
    lines = []
    for terms in sorted(value):
        lines.append(
            "Net " + str(terms) + ": " + str(round(weighted[terms] / value[terms], 1)) + " days"
        )
    return lines
