GROUPS = {5411: "grocery", 5812: "dining", 5541: "fuel", 4511: "travel", 7995: "gambling"}


def rate(auth, home):
    match (auth.country == home, auth.entry_mode):
        case (True, _):
            return 0.002
        case (False, "ecom"):
            return 0.0115 if auth.three_ds else 0.015
        case _:
            return 0.003


def job(records, home):
    income = {}
    for auth in filter(lambda a: a.approved and a.mcc != 6011, records):
        group = GROUPS.get(auth.mcc, "other")
        fee = auth.amount_cents / 100 * rate(auth, home)
        try:
            income[group] += fee
        except KeyError:
            income[group] = fee
    return {group: round(total, 2) for group, total in income.items()}
