from decimal import Decimal


def job(records):
    book = {}
    for a in records:
        if a.response != "00":
            continue
        line = book.setdefault(a.mcc, {"sales": Decimal(0), "fraud": Decimal(0)})
        line["sales"] += a.amount
        if a.fraud:
            line["fraud"] += a.amount
    for line in book.values():
        line["bps"] = int(10000 * line["fraud"] / line["sales"])
    return book
