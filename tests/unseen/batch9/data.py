"""Synthetic marketplace orders, seller payouts and referral rewards."""
import random
from datetime import datetime, timedelta, timezone
from decimal import Decimal

START = datetime(2024, 3, 1, tzinfo=timezone.utc)
CATEGORIES = ["fashion", "fashion", "home", "home", "phones", "toys", "vouchers", "beauty"]


def members(size, rng, mean):
    """Return (id, row count) pairs, with one very busy member."""
    out, left = [], size
    while left:
        count = size // 40 + 1 if len(out) == 11 else 1 + int(rng.expovariate(1 / mean))
        out.append((len(out) + 1, min(count, left)))
        left -= out[-1][1]
    return out


def order_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    buyers = members(size, rng, 10)
    out = []
    for buyer, count in buyers:
        when = START + timedelta(days=rng.randrange(90))
        favourite = 1 + (buyer + rng.randint(-3, 2)) % len(buyers)
        for number in range(1, count + 1):
            when += timedelta(seconds=1 + int(rand() ** 2 * 5e7 / (count + 3)))
            sku = int(rand() ** 3 * (size // 12 + 3))
            address = (
                buyer - buyer % rng.choice((1, 1, 1, 2)) if rand() < 0.97 else int(rand() * size)
            )
            out.append(
                dict(
                    buyer_id=buyer,
                    order_no=number,
                    placed_at=when,
                    seller_id=favourite if rand() < 0.25 else 1 + int(rand() ** 4 * len(buyers)),
                    sku=f"SKU-{sku:05d}",
                    category=CATEGORIES[sku % 8],
                    quantity=1 + int(rand() ** 5 * 6),
                    price=round((4 + sku * 37 % 190) * rng.lognormvariate(0, 0.25), 2),
                    coupon=rng.choice(("WELCOME10", "SPRING15", "vip20"))
                    if rand() < 0.15
                    else None,
                    address=f"{address} Block {address % 9}",
                    outcome=rng.choices(("kept", "returned", "lost", "disputed"), (87, 10, 2, 1))[
                        0
                    ],
                    stars=None if rand() < 0.5 else rng.choice((1, 2, 3, 4, 4, 5, 5, 5)),
                )
            )
    return out


def payout_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    out = []
    for seller, count in members(size, rng, 28):
        when = START + timedelta(days=rng.randrange(40))
        bank, plan = seller, rng.choice(("basic", "basic", "plus", "enterprise"))
        scale = rng.uniform(8, 11)
        for _ in range(count):
            when += timedelta(seconds=60 + int(rand() * 4e7 / (count + 4)))
            if rand() < 0.02:
                bank = int(rand() ** 3 * (size // 10))
            gross = 100 + int(rng.lognormvariate(scale, 0.7))
            out.append(
                dict(
                    seller_id=seller,
                    requested_at=when,
                    plan=plan,
                    bank_account=f"BA{bank:08d}",
                    currency=("EUR", "EUR", "USD", "PLN")[seller % 4],
                    gross=Decimal(gross).scaleb(-2),
                    refunds=Decimal(int(gross * rand() ** 8 * 1.5)).scaleb(-2),
                    fee=Decimal(gross * (29 if rand() < 0.96 else 35) // 1000).scaleb(-2),
                    paid_at=None
                    if rand() < 0.05
                    else when + timedelta(hours=int(rng.lognormvariate(3, 1))),
                )
            )
    return out


def reward_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    out = []
    for member, count in members(size, rng, 6):
        sponsor = None if member == 1 or rand() < 0.2 else 1 + int(rand() ** 2 * (member - 1))
        when = START + timedelta(days=rng.randrange(120))
        banned = rand() < 0.03
        for seq in range(count):
            when += timedelta(seconds=1 + int(rand() * 2e7 / (count + 2)))
            kind = "signup" if seq == 0 else rng.choice(("earn", "earn", "earn", "redeem"))
            out.append(
                dict(
                    member_id=member,
                    seq=seq,
                    at=when,
                    sponsor_id=sponsor,
                    kind=kind,
                    points=10 * (1 + int(rng.expovariate(0.05))),
                    banned=banned,
                )
            )
    return out


TABLES = {
    "orders": (
        {
            "buyer_id": "int",
            "order_no": "int",
            "placed_at": "timestamp",
            "seller_id": "int",
            "sku": "str",
            "category": "str",
            "quantity": "int",
            "price": "float",
            "coupon": "str?",
            "address": "str",
            "outcome": "str",
            "stars": "int?",
        },
        ("buyer_id", "order_no"),
        order_rows,
    ),
    "payouts": (
        {
            "seller_id": "int",
            "requested_at": "timestamp",
            "plan": "str",
            "bank_account": "str",
            "currency": "str",
            "gross": "decimal",
            "refunds": "decimal",
            "fee": "decimal",
            "paid_at": "timestamp?",
        },
        ("seller_id", "requested_at"),
        payout_rows,
    ),
    "rewards": (
        {
            "member_id": "int",
            "seq": "int",
            "at": "timestamp",
            "sponsor_id": "int?",
            "kind": "str",
            "points": "int",
            "banned": "bool",
        },
        ("member_id", "seq"),
        reward_rows,
    ),
}
