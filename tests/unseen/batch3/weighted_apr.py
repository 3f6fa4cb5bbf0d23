PRODUCTS = ["merchant_advance", "term_loan", "equipment", "credit_line"]


def job(records):
    out = {}
    for product in PRODUCTS:
        weight = sum(r.balance for r in records if r.product == product)
        if weight == 0:
            continue
        interest = sum(r.balance * r.apr for r in records if r.product == product)
        out[product] = round(interest / weight * 100, 3)
    return out
