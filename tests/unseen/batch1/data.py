"""Synthetic card payments, logins and ledger postings."""
import random
from datetime import datetime, timedelta, timezone
from decimal import Decimal

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
COUNTRIES = ["GB", "GB", "GB", "DE", "DE", "FR", "US", "US", "ES", "NL", "BR", "NG"]
RATES = {"GBP": 1.0, "EUR": 0.855, "USD": 0.79}
MCCS = [5411, 5411, 5411, 5812, 5812, 5541, 5732, 4511, 7995, 6051, 5999, 4829]
AGENTS = [
    "Mozilla/5.0 (Windows NT 10.0) Chrome/120.0",
    "Mozilla/5.0 (Windows NT 10.0) Chrome/96.0",
    "Mozilla/5.0 (Macintosh) Safari/17.2",
    "Mozilla/5.0 (X11; Linux) Firefox/121.0",
    "PayApp/5.3 (iOS 17)",
    "PayApp/4.9 (Android 12)",
    "python-requests/2.31",
]


def _entities(rng, size, first):
    while size > 0:
        count = min(size, 700, 5 + int(rng.lognormvariate(4.2, 0.8)))
        yield first, count
        size -= count
        first += rng.randint(1, 4)


def payments(size, seed):
    rng = random.Random(seed)
    r = rng.random
    out = []
    for customer, count in _entities(rng, size, 10000):
        home, currency = rng.choice(COUNTRIES), rng.choice(list(RATES))
        cards = [rng.randbytes(8), rng.randbytes(8)]
        clock, merchant, cents, approved = int(r() * 864000), 1, 100, True
        for seq in range(1, count + 1):
            burst = r() < 0.25
            clock += 1 + int(r() * (200 if burst else 40000000 / count))
            if not burst or r() < 0.7:
                merchant = 1 + int(r() ** 2 * 400)
                cents = 30 + int(rng.lognormvariate(7.8, 1.4))
                if r() < 0.06:
                    cents = 5000 * (1 + int(r() * 20))
            approved = r() > (0.08 if approved else 0.4)
            out.append(
                {
                    "customer_id": customer,
                    "seq": seq,
                    "ts": START + timedelta(seconds=clock),
                    "merchant_id": merchant,
                    "mcc": MCCS[merchant % 12],
                    "amount": Decimal(cents).scaleb(-2),
                    "currency": currency,
                    "fx_rate": RATES[currency] * (1 if currency == "GBP" else 0.98 + r() * 0.04),
                    "country": home if r() < 0.9 else rng.choice(COUNTRIES),
                    "channel": ("pos", "pos", "ecom", "ecom", "wallet", "moto")[int(r() * 6)],
                    "card_hash": cards[r() < 0.2],
                    "approved": approved,
                    "decline_code": None
                    if approved
                    else ("05", "51", "51", "59", "N7")[int(r() * 5)],
                    "risk_score": None if r() < 0.04 else r() ** 3,
                    "charged_back": approved and r() < 0.015,
                }
            )
    return out


def logins(size, seed):
    rng = random.Random(seed)
    r = rng.random
    out = []
    for account, count in _entities(rng, size, 500):
        home, agent, device = rng.choice(COUNTRIES), rng.choice(AGENTS), rng.randbytes(6)
        ip = f"10.{int(r() * 30)}.{int(r() * 256)}.{int(r() * 256)}"
        clock, ok = int(r() * 864000), True
        for _ in range(count):
            clock += 1 + int(r() * (300 if not ok or r() < 0.3 else 30000000 / count))
            ok = r() > (0.08 if ok else 0.55)
            away = r() < 0.1
            if away and r() < 0.1:
                seen_on = int(r() * size / 40).to_bytes(6, "big")
            else:
                seen_on = device if r() < 0.97 else None
            out.append(
                {
                    "account_id": account,
                    "ts": START + timedelta(seconds=clock),
                    "ip": f"10.{int(r() * 30)}.{int(r() * 256)}.7" if away else ip,
                    "country": rng.choice(COUNTRIES) if away else home,
                    "device_id": seen_on,
                    "user_agent": rng.choice(AGENTS) if away else agent,
                    "success": ok,
                    "mfa": (None, None, "sms", "totp", "push")[int(r() * 5)],
                    "latency_ms": 20 + int(rng.expovariate(1 / 220)),
                    "bot_score": r() ** 4,
                }
            )
    return out


def ledger(size, seed):
    rng = random.Random(seed)
    r = rng.random
    kinds = ["sale"] * 6 + ["fee", "fee", "refund", "payout", "payout", "adjustment"]
    out = []
    for merchant, count in _entities(rng, size, 1):
        currency, clock = rng.choice(list(RATES)), int(r() * 864000)
        for entry in range(1, count + 1):
            clock += 1 + int(r() * 50000000 / count)
            kind = kinds[int(r() * 12)]
            cents = 100 + int(rng.lognormvariate(9.5, 1.2))
            cents = cents // 30 if kind == "fee" else cents * 2 if kind == "payout" else cents
            credit = kind == "sale" or (kind == "adjustment" and r() < 0.5)
            posted = START + timedelta(seconds=clock)
            memo = f"{kind} INV-{int(r() * 999999):06d}" if r() < 0.8 else "manual correction"
            out.append(
                {
                    "merchant_id": merchant,
                    "entry_no": entry + (entry // 37 if merchant % 3 else 0),
                    "posted_at": posted,
                    "settled_at": None
                    if r() < 0.07
                    else posted + timedelta(hours=int(r() ** 2 * 150)),
                    "kind": kind,
                    "gl_code": 4000 + 100 * kinds.index(kind) + int(r() * 3),
                    "amount": Decimal(cents if credit else -cents).scaleb(-2),
                    "currency": currency,
                    "memo": None if r() < 0.1 else memo,
                    "manual": r() < 0.06,
                }
            )
    return out


TABLES = {
    "payments": (
        {
            "customer_id": "int",
            "seq": "int",
            "ts": "timestamp",
            "merchant_id": "int",
            "mcc": "int",
            "amount": "decimal",
            "currency": "str",
            "fx_rate": "float",
            "country": "str",
            "channel": "str",
            "card_hash": "bytes",
            "approved": "bool",
            "decline_code": "str?",
            "risk_score": "float?",
            "charged_back": "bool",
        },
        ("customer_id", "seq"),
        payments,
    ),
    "logins": (
        {
            "account_id": "int",
            "ts": "timestamp",
            "ip": "str",
            "country": "str",
            "device_id": "bytes?",
            "user_agent": "str",
            "success": "bool",
            "mfa": "str?",
            "latency_ms": "int",
            "bot_score": "float",
        },
        ("account_id", "ts"),
        logins,
    ),
    "ledger": (
        {
            "merchant_id": "int",
            "entry_no": "int",
            "posted_at": "timestamp",
            "settled_at": "timestamp?",
            "kind": "str",
            "gl_code": "int",
            "amount": "decimal",
            "currency": "str",
            "memo": "str?",
            "manual": "bool",
        },
        ("merchant_id", "entry_no"),
        ledger,
    ),
}
