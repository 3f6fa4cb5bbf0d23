"""Synthetic peer-to-peer transfers, marketplace orders and insurance claims."""
import random
from datetime import datetime, timedelta, timezone
from decimal import Decimal

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
CENT = Decimal("0.01")
NOTES = [
    None,
    None,
    None,
    "",
    "rent",
    "Rent + bills",
    "dinner",
    "thanks!",
    "tickets",
    "loan",
    "URGENT pls",
    "crypto invest",
    "gift card",
    "happy birthday",
    "deposit for puppy",
]
CATEGORIES = ["fashion"] * 5 + ["home"] * 3 + ["electronics"] * 2 + ["toys", "books", "jewellery"]
STREETS = ["High Street", "Mill Road", "Park Avenue", "Church Lane", "Station Road"]
STORIES = {
    "motor": [
        "Rear-ended at lights, whiplash",
        "Hit parked car",
        "Windscreen cracked",
        "Car stolen, no witnesses",
    ],
    "home": [
        "Burst pipe, water damage",
        "Burglary; cash and jewellery stolen",
        "Storm damage to roof",
        "Kitchen fire",
    ],
    "travel": ["Lost luggage, no receipt", "Flight cancelled", "Hospital visit abroad"],
    "gadget": ["Phone stolen", "Dropped laptop", "Phone lost, NO RECEIPT"],
}


def transfer_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    counts = []
    left = size
    while left > 0:
        counts.append(min(left, 500, 1 + int(rng.lognormvariate(2.3, 1.0))))
        left -= counts[-1]
    people = len(counts)
    out = []
    for index, count in enumerate(counts):
        when = START + timedelta(seconds=rng.randrange(90 * 86400))
        friends = [(index + rng.randint(-8, 8)) % people for _ in range(rng.randint(2, 6))]
        device = "dev-%05d" % rng.randrange(people * 2)
        country = rng.choice(["GB"] * 7 + ["IE", "FR", "DE", "PL"])
        for _ in range(count):
            when += timedelta(
                seconds=1 + int(rng.expovariate(1 / (500 if rand() < 0.25 else 300000)))
            )
            other = rng.choice(friends) if rand() < 0.8 else int(people * rand() ** 3)
            if other == index:
                other = (index + 1) % people
            amount = round(1 + rng.lognormvariate(3.6, 1.3), 2)
            if rand() < 0.12:
                amount = 50.0 * rng.randint(1, 10)
            elif rand() < 0.02:
                amount = float(rng.randint(900, 999))
            funding = rng.choice(["balance"] * 5 + ["bank"] * 3 + ["debit", "credit"])
            out.append(
                {
                    "sender_id": 1000 + index,
                    "sent_at": when,
                    "recipient_id": 1000 + other,
                    "amount": amount,
                    "fee": int(amount * {"credit": 2.9, "debit": 1.0}.get(funding, 0)) * CENT,
                    "funding": funding,
                    "status": "completed"
                    if rand() < 0.93
                    else rng.choice(("failed", "failed", "reversed")),
                    "device_id": None
                    if rand() < 0.05
                    else device
                    if rand() < 0.99
                    else "dev-%05d" % rng.randrange(people * 2),
                    "country": country,
                    "note": rng.choice(NOTES),
                    "reported": rand() < (0.08 if other % 97 == 5 else 0.001),
                }
            )
    return out


def order_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    buyers, sellers = max(10, size // 7), max(5, size // 60)
    when = START
    out = []
    for index in range(size):
        when += timedelta(seconds=1 + int(rng.expovariate(1 / 400)))
        buyer = int(buyers * rand() ** 1.7)
        seller = buyer * 31 % sellers if rand() < 0.25 else int(sellers * rand() ** 2.5)
        place = buyer * 7919 % (buyers * 3) if rand() < 0.96 else int(buyers * 3 * rand() ** 4)
        address = "%d %s" % (1 + place // 5, STREETS[place % 5])
        if rand() < 0.1:
            address = address.upper().replace("STREET", "ST.").replace("ROAD", "RD")
        shady = seller % 41 == 3
        status = (
            "delivered"
            if rand() < (0.6 if shady else 0.89)
            else rng.choice(("refunded", "refunded", "cancelled", "disputed"))
        )
        product = seller * 10 + int(10 * rand() ** 2)
        out.append(
            {
                "order_id": 500000 + index,
                "placed_at": when,
                "buyer_id": 1 + buyer,
                "seller_id": 9000 + seller,
                "sku": "SKU-%05d" % product,
                "category": CATEGORIES[seller % len(CATEGORIES)],
                "price": int((300 + product * 613 % 6000) * rng.lognormvariate(0, 0.35)) * CENT,
                "quantity": min(30, int(rng.paretovariate(2.5))),
                "ship_address": address,
                "coupon": rng.choice(("WELCOME10", "welcome10", "SPRING15", "VIP-20", "FREESHIP"))
                if rand() < 0.15
                else None,
                "status": status,
                "delivery_days": None
                if status == "cancelled"
                else round(rng.lognormvariate(1.1, 0.5), 1),
                "rating": rng.choice((5, 5, 5, 5, 4, 4, 3, 2, 1))
                if status != "cancelled" and rand() < 0.45
                else None,
                "guest": rand() < 0.12,
            }
        )
    return out


def claim_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    providers = max(5, size // 100)
    policy = 200000
    out = []
    while len(out) < size:
        policy += rng.randint(1, 6)
        line = rng.choice(["motor"] * 4 + ["home"] * 3 + ["travel", "gadget"])
        region = rng.choice(["london"] * 3 + ["north", "north", "midlands", "wales", "scotland"])
        began = when = START - timedelta(days=rng.randrange(1200))
        premium = round(rng.lognormvariate(6.3, 0.5), 2)
        phone = "07700%06d" % (rng.randrange(size) if rand() < 0.97 else rng.randrange(60))
        usual = int(providers * rand() ** 2)
        for number in range(1, 1 + min(size - len(out), 40, 1 + int(rng.lognormvariate(0.9, 0.9)))):
            when += timedelta(hours=1 + int(rng.expovariate(1 / 2400)))
            provider = usual if rand() < 0.6 else int(providers * rand() ** 2)
            cents = int(rng.lognormvariate(11.2, 1.2) * (1.8 if provider % 29 == 7 else 1)) + 2000
            if rand() < 0.08:
                cents = 50000 * rng.randint(1, 10)
            status = rng.choice(["paid"] * 7 + ["open", "open", "denied"])
            out.append(
                {
                    "policy_id": policy,
                    "claim_no": number,
                    "policy_start": began,
                    "incident_at": when,
                    "reported_at": when + timedelta(hours=int(rng.lognormvariate(4, 1.4))),
                    "line": line,
                    "region": region,
                    "premium": premium,
                    "claimed": cents * CENT,
                    "paid": int(cents * min(1, 0.5 + rand())) * CENT if status == "paid" else None,
                    "status": status,
                    "provider_id": 100 + provider if rand() < 0.92 else None,
                    "adjuster": "ADJ%02d" % int(40 * rand() ** 1.5),
                    "phone": phone if rand() < 0.95 else None,
                    "description": rng.choice(STORIES[line]),
                    "fraud_score": round(rand() ** 3, 4) if rand() < 0.9 else None,
                }
            )
    return out


TABLES = {
    "transfers": (
        {
            "sender_id": "int",
            "sent_at": "timestamp",
            "recipient_id": "int",
            "amount": "float",
            "fee": "decimal",
            "funding": "str",
            "status": "str",
            "device_id": "str?",
            "country": "str",
            "note": "str?",
            "reported": "bool",
        },
        ("sender_id", "sent_at"),
        transfer_rows,
    ),
    "orders": (
        {
            "order_id": "int",
            "placed_at": "timestamp",
            "buyer_id": "int",
            "seller_id": "int",
            "sku": "str",
            "category": "str",
            "price": "decimal",
            "quantity": "int",
            "ship_address": "str",
            "coupon": "str?",
            "status": "str",
            "delivery_days": "float?",
            "rating": "int?",
            "guest": "bool",
        },
        ("order_id",),
        order_rows,
    ),
    "claims": (
        {
            "policy_id": "int",
            "claim_no": "int",
            "policy_start": "timestamp",
            "incident_at": "timestamp",
            "reported_at": "timestamp",
            "line": "str",
            "region": "str",
            "premium": "float",
            "claimed": "decimal",
            "paid": "decimal?",
            "status": "str",
            "provider_id": "int?",
            "adjuster": "str",
            "phone": "str?",
            "description": "str",
            "fraud_score": "float?",
        },
        ("policy_id", "claim_no"),
        claim_rows,
    ),
}
