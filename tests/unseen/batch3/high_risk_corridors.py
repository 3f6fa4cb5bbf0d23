def job(records, countries):
    data = {}
    grand_total = 0.0
    for rec in records:
        grand_total += rec.amount
        if rec.country in countries:
            key = rec.country + "/" + rec.direction
            if key not in data.keys():
                data[key] = {"n": 0, "total": 0.0, "biggest": 0.0}
            data[key]["n"] = data[key]["n"] + 1
            data[key]["total"] = data[key]["total"] + rec.amount
            if rec.amount > data[key]["biggest"]:
                data[key]["biggest"] = rec.amount

    lines = []
    for key in data:
        d = data[key]
        lines.append(
            [key, d["n"], round(d["total"], 2), d["biggest"], round(d["total"] / grand_total, 4)]
        )
    lines.sort(key=lambda x: x[2], reverse=True)
    return lines
