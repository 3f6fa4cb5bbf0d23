"""Synthetic wallet transfers, card authorisations and app logins."""
import random
from datetime import datetime, timedelta, timezone
from decimal import Decimal

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
COUNTRIES = ["US"] * 12 + ["GB"] * 4 + "CA MX BR DE NG IN".split()
MCCS = [5411, 5812, 5541, 5732, 4511, 7995, 5999, 6051]


def owners(size, rng, mean):
    """Return (id, row count) pairs; one owner holds about 3% of the rows."""
    out, left = [], size
    while left:
        count = size // 33 + 1 if len(out) == 7 else 1 + int(rng.expovariate(1 / mean))
        count = min(count, left)
        out.append((1000 + len(out), count))
        left -= count
    return out


def transfer_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    wallets = owners(size, rng, 14)
    ids = [w for w, _ in wallets]
    out = []
    for i, (wallet, count) in enumerate(wallets):
        friends = [ids[(i + rng.choice((-4, -3, -2, -1, 1, 2, 3, 5))) % len(ids)] for _ in range(4)]
        when = START + timedelta(days=rng.randrange(30))
        country, tier = rng.choice(COUNTRIES), rng.choice((0, 1, 1, 2, 2, 2))
        for _ in range(count):
            when += timedelta(seconds=1 + int(rand() ** 3 * 4e7 / (count + 3)))
            to = rng.choice(friends) if rand() < 0.7 else ids[int(len(ids) * rand() ** 4)]
            cents = 5000 * rng.randint(1, 20) if rand() < 0.1 else int(rng.lognormvariate(8.3, 1.3))
            out.append(
                dict(
                    sender=wallet,
                    sent_at=when,
                    receiver=to,
                    cents=cents + (cents == 0),
                    country=country,
                    kyc_tier=tier,
                    status="ok" if rand() < 0.94 else rng.choice(("blocked", "reversed")),
                    note=rng.choice(
                        (None, None, "rent", "Dinner!", "gift card", "tickets x2", "BTC")
                    ),
                    reported=rand() < 0.004,
                )
            )
    return out


def auth_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    out = []
    for card, count in owners(size, rng, 35):
        when = START + timedelta(days=rng.randrange(20))
        home, stolen = rng.choice(COUNTRIES), rand() < 0.06
        for seq in range(count):
            when += timedelta(seconds=1 + int(rand() ** 4 * 5e7 / (count + 5)))
            merchant = int(rand() ** 3 * (size // 40 + 5))
            fraud = stolen and seq > count * 0.7 and rand() < 0.6
            out.append(
                dict(
                    card_id=card,
                    seq=seq,
                    at=when,
                    merchant_id=merchant,
                    mcc=MCCS[merchant % 8],
                    amount=Decimal(50 + int(rng.lognormvariate(7.8, 1.3))).scaleb(-2),
                    country=home if rand() < 0.9 else rng.choice(COUNTRIES),
                    entry=rng.choice(("chip", "tap", "tap", "ecom", "ecom", "swipe")),
                    response="00"
                    if rand() < (0.6 if fraud else 0.92)
                    else rng.choice(("05", "51", "N7")),
                    score=None if rand() < 0.03 else round(rand() ** (0.5 if fraud else 4), 4),
                    fraud=fraud,
                )
            )
    return out


def login_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    out = []
    for user, count in owners(size, rng, 18):
        when = START + timedelta(days=rng.randrange(60))
        own = user - (rand() < 0.2)
        for _ in range(count):
            when += timedelta(seconds=1 + int(rand() ** 4 * 4e7 / (count + 4)))
            device = own if rand() < 0.97 else int(rand() ** 2 * size)
            net = user * 7 if rand() < 0.7 else int(rand() ** 5 * size)
            out.append(
                dict(
                    user_id=user,
                    at=when,
                    device=None if rand() < 0.05 else f"d{device:06x}",
                    ip=f"10.{net >> 16 & 255}.{net >> 8 & 255}.{net & 255}",
                    platform=rng.choice(("ios", "android", "android", "web")),
                    success=rand() < 0.85,
                    mfa=rng.choice((None, None, "sms", "totp", "push")),
                    latency_ms=int(rng.lognormvariate(5.3, 0.6)),
                )
            )
    return out


TABLES = {
    "wallet_transfers": (
        {
            "sender": "int",
            "sent_at": "timestamp",
            "receiver": "int",
            "cents": "int",
            "country": "str",
            "kyc_tier": "int",
            "status": "str",
            "note": "str?",
            "reported": "bool",
        },
        ("sender", "sent_at"),
        transfer_rows,
    ),
    "card_auths": (
        {
            "card_id": "int",
            "seq": "int",
            "at": "timestamp",
            "merchant_id": "int",
            "mcc": "int",
            "amount": "decimal",
            "country": "str",
            "entry": "str",
            "response": "str",
            "score": "float?",
            "fraud": "bool",
        },
        ("card_id", "seq"),
        auth_rows,
    ),
    "logins": (
        {
            "user_id": "int",
            "at": "timestamp",
            "device": "str?",
            "ip": "str",
            "platform": "str",
            "success": "bool",
            "mfa": "str?",
            "latency_ms": "int",
        },
        ("user_id", "at"),
        login_rows,
    ),
}
