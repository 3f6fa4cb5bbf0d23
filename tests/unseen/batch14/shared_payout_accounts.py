"""Differently named merchants that pay out to the same account as a high-dispute merchant."""

import re
from collections import defaultdict, namedtuple
from itertools import groupby

Merchant = namedtuple("Merchant", "id name sales disputes")
NOISE = re.compile(r"^\w+\s?\*|\bLTD\.?$|\.COM$|#\d+")


def trading_name(descriptor):
    return " ".join(NOISE.sub("", descriptor.upper()).split())


def job(records, bad_rate=0.04, top=30):
    by_account = defaultdict(list)
    for (merchant, account), group in groupby(records, lambda r: (r.merchant_id, r.payout_account)):
        rows = list(group)
        sales = sum(1 for r in rows if r.approved and r.kind == "sale")
        disputes = sum(1 for r in rows if r.chargeback_reason)
        name = trading_name(rows[-1].descriptor)
        by_account[account].append(Merchant(merchant, name, sales, disputes))

    cases = []
    for account, merchants in by_account.items():
        names = {m.name for m in merchants}
        bad = [m.id for m in merchants if m.sales >= 10 and m.disputes / m.sales >= bad_rate]
        if bad and len(names) > 1:
            cases.append(
                {
                    "account": account,
                    "names": sorted(names),
                    "bad": bad[:10],
                    "merchants": len(merchants),
                    "disputes": sum(m.disputes for m in merchants),
                }
            )
    return sorted(cases, key=lambda c: (-c["disputes"], c["account"]))[:top]
