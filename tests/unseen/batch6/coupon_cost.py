import re
from collections import Counter
from decimal import Decimal


def job(records):
    uses, cost = Counter(), Counter()
    for o in records:
        if o.coupon is None or o.status == "cancelled":
            continue
        code = o.coupon.upper().replace("-", "")
        percent = re.search(r"\d+$", code)
        uses[code] += 1
        cost[code] += (
            o.price * o.quantity * int(percent.group()) / 100 if percent else Decimal("3.99")
        )
    return [(code, n, round(cost[code], 2)) for code, n in uses.most_common()]
