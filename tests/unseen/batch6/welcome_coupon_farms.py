import re
from collections import defaultdict

SHORT = {"st": "street", "rd": "road", "ave": "avenue"}


def normalise(address):
    return " ".join(SHORT.get(w, w) for w in re.findall(r"\w+", address.lower()))


def job(records, min_buyers):
    buyers = defaultdict(set)
    for o in records:
        if (o.coupon or "").upper().startswith("WELCOME"):
            buyers[normalise(o.ship_address)].add(o.buyer_id)
    farms = [(a, len(b)) for a, b in buyers.items() if len(b) >= min_buyers]
    return len(farms), sorted(farms, key=lambda f: (-f[1], f[0]))[:15]
