"""Synthetic card authorisations, merchant settlements and login events."""
import random
from datetime import datetime, timedelta, timezone
from decimal import Decimal

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
CENT = Decimal("0.01")
COUNTRIES = ["GB"] * 10 + ["US"] * 5 + ["DE"] * 3 + "FR ES BR NG SG".split()
PLACES = {
    "GB": (51.5, -0.1),
    "US": (40.7, -74.0),
    "DE": (52.5, 13.4),
    "FR": (48.9, 2.4),
    "ES": (40.4, -3.7),
    "BR": (-23.5, -46.6),
    "NG": (6.5, 3.4),
    "SG": (1.3, 103.8),
}
SHOPS = [
    (5411, "FRESHMART"),
    (5812, "SQ *Corner Cafe"),
    (5541, "Fuelstop"),
    (5999, "PP*GADGETHUB"),
    (4899, "STREAMLY.COM"),
    (5732, "Volt  Electronics"),
    (7995, "LUCKY BET"),
    (6011, "ATM"),
    (4511, "SKYWAYS AIR"),
    (5814, "ZTL*Burger Van"),
    (6051, "CoinDoor crypto"),
]
REASONS = ["insufficient_funds"] * 4 + ["do_not_honour"] * 2 + ["bad_cvv", "expired", "fraud_rule"]
AGENTS = (
    ["Mozilla/5.0 (Windows NT 10.0) Chrome/%d.0"] * 6
    + ["Mozilla/5.0 (iPhone) Safari/%d.1", "PayApp/%d.2 (Android 14)"] * 3
    + ["Mozilla/5.0 (X11; Linux) Firefox/%d.0", "python-requests/2.%d", "HeadlessChrome/%d.0"]
)


def entities(size, rng, first):
    """Yield (entity id, row count) until size rows are used up."""
    while size > 0:
        count = min(size, 900, 1 + int(rng.lognormvariate(3.7, 1.0)))
        yield first, count
        first += rng.randint(1, 4)
        size -= count


def auth_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    merchants = max(20, size // 40)
    out = []
    for card, count in entities(size, rng, 100000):
        when = START + timedelta(seconds=rng.randrange(60 * 86400))
        home = rng.choice(COUNTRIES)
        limit = rng.choice((500, 1000, 2500, 2500, 5000, 15000))
        usual = [int(merchants * rand() ** 3) for _ in range(rng.randint(2, 12))]
        attack = 0
        for _ in range(count):
            if not attack and rand() < 0.004:
                attack = rng.randint(3, 9)
            fraud = attack > 0
            gap = 70 if fraud else 900 if rand() < 0.2 else 110000
            when += timedelta(seconds=1 + int(rng.expovariate(1 / gap)))
            merchant = int(merchants * rand() ** 3) if fraud or rand() < 0.3 else rng.choice(usual)
            mcc, shop = SHOPS[merchant % len(SHOPS)]
            amount = round(0.5 + rng.lognormvariate(3.2, 1.15), 2)
            if fraud:
                amount = round(0.5 + rand() if attack > 2 else 150 + 900 * rand(), 2)
                attack -= 1
            elif mcc == 4899:
                amount = (7.99, 9.99, 14.99)[merchant % 3]
            elif mcc == 6011:
                amount = 20.0 * rng.randint(1, 15)
            mode = (
                "ecom"
                if fraud
                else rng.choice(["contactless"] * 4 + ["ecom"] * 3 + ["chip", "chip", "swipe"])
            )
            approved = rand() > (0.5 if fraud else 0.07)
            out.append(
                {
                    "card_id": card,
                    "auth_at": when,
                    "merchant_id": 7000 + merchant,
                    "mcc": mcc,
                    "descriptor": "%s #%04d" % (shop, merchant) if merchant % 4 else shop,
                    "amount": amount,
                    "country": rng.choice(COUNTRIES) if fraud or rand() < 0.08 else home,
                    "home_country": home,
                    "entry_mode": mode,
                    "approved": approved,
                    "decline_reason": None if approved else rng.choice(REASONS),
                    "risk_score": None
                    if rand() < 0.03
                    else round(rand() ** (0.4 if fraud else 4), 4),
                    "credit_limit": limit,
                    "is_fraud": fraud,
                }
            )
    return out


def settlement_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    out = []
    for merchant, count in entities(size, rng, 7000):
        when = START + timedelta(days=rng.randrange(120), hours=22)
        category = rng.choice(["retail"] * 4 + ["food"] * 3 + ["travel", "digital", "gaming"])
        currency = rng.choice(["GBP"] * 5 + ["EUR"] * 3 + ["USD"] * 2)
        level = rng.lognormvariate(11.5, 1.2)
        bps = rng.choice((120, 150, 175, 220, 290))
        risky = rand() < 0.1
        reserve = rng.choice((0.05, 0.1)) if risky or category == "travel" else None
        status = "paid"
        for number in range(1, count + 1):
            when += timedelta(
                days=rng.randint(10, 60) if rand() < 0.01 else rng.choice((1, 1, 1, 3))
            )
            level *= rng.lognormvariate(0, 0.03)
            gross = 100 + int(level * rng.lognormvariate(0, 0.4) * (7 if rand() < 0.008 else 1))
            refunds = int(gross * (1.6 * rand() if rand() < 0.03 else 0.06 * rand()))
            disputed = int(gross * 0.15 * rand()) if rand() < (0.35 if risky else 0.03) else 0
            fees = gross * bps // 10000 + (rng.randint(1, 900) if rand() < 0.02 else 0)
            status = (
                "held"
                if rand() < (0.6 if status == "held" else 0.02)
                else "failed"
                if rand() < 0.015
                else "paid"
            )
            ref = rng.choice(["STL-%d-%05d"] * 12 + ["stl %d/%d", "MANUAL %d %d"]) % (
                when.year,
                number,
            )
            out.append(
                {
                    "merchant_id": merchant,
                    "batch_no": number,
                    "closed_at": when,
                    "paid_at": when + timedelta(hours=10 + int(rng.expovariate(1 / 28)))
                    if status == "paid"
                    else None,
                    "category": category,
                    "currency": currency,
                    "gross": gross * CENT,
                    "refunds": refunds * CENT,
                    "chargebacks": disputed * CENT,
                    "fees": fees * CENT,
                    "contract_bps": bps,
                    "txn_count": 1 + gross // rng.randint(1500, 6000),
                    "status": status,
                    "reserve_rate": reserve,
                    "bank_ref": ref if status == "paid" and rand() < 0.98 else None,
                }
            )
    return out


def login_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    pool = max(50, size // 10)
    out = []
    for user, count in entities(size, rng, 1):
        when = START + timedelta(seconds=rng.randrange(45 * 86400))
        home = rng.choice(COUNTRIES)
        address = rng.randrange(pool)
        devices = ["d%06x" % rng.randrange(pool) for _ in range(rng.randint(1, 3))]
        agent = rng.choice(AGENTS[:13]) % rng.randint(105, 126)
        mfa = rng.choice((None, None, "sms", "sms", "totp", "push"))
        attack = 0
        for _ in range(count):
            if not attack and rand() < 0.008:
                attack = rng.randint(3, 10)
                bad_address = int(40 * rand() ** 2)
                bad_country = rng.choice(list(PLACES))
            gap = 40 if attack else 400 if rand() < 0.45 else 120000
            when += timedelta(seconds=1 + int(rng.expovariate(1 / gap)))
            event = rng.choice(["login"] * 14 + ["logout"] * 4 + ["password_reset", "add_payee"])
            if attack:
                event = "login" if attack > 2 else "password_reset" if attack == 2 else "add_payee"
            country = bad_country if attack else home
            ip = bad_address if attack else address if rand() < 0.8 else rng.randrange(pool)
            located = rand() < 0.95
            out.append(
                {
                    "user_id": user,
                    "at": when,
                    "event": event,
                    "success": rand() > (0.75 if attack > 3 else 0.08),
                    "ip": "10.%d.%d.%d" % (ip // 12800 % 256, ip // 50 % 256, 1 + ip % 50),
                    "device_id": None
                    if rand() < 0.05
                    else "x%06x" % rng.randrange(pool)
                    if attack
                    else rng.choice(devices),
                    "country": country,
                    "lat": round(PLACES[country][0] + rand() * 0.2, 3) if located else None,
                    "lon": round(PLACES[country][1] + rand() * 0.2, 3) if located else None,
                    "mfa": mfa if not attack and rand() < 0.8 else None,
                    "user_agent": rng.choice(AGENTS[-3:]) % rng.randint(20, 31)
                    if attack
                    else agent,
                    "latency_ms": int(rng.lognormvariate(5.2, 0.7)),
                }
            )
            attack = max(0, attack - 1)
    return out


TABLES = {
    "auths": (
        {
            "card_id": "int",
            "auth_at": "timestamp",
            "merchant_id": "int",
            "mcc": "int",
            "descriptor": "str",
            "amount": "float",
            "country": "str",
            "home_country": "str",
            "entry_mode": "str",
            "approved": "bool",
            "decline_reason": "str?",
            "risk_score": "float?",
            "credit_limit": "int",
            "is_fraud": "bool",
        },
        ("card_id", "auth_at"),
        auth_rows,
    ),
    "settlements": (
        {
            "merchant_id": "int",
            "batch_no": "int",
            "closed_at": "timestamp",
            "paid_at": "timestamp?",
            "category": "str",
            "currency": "str",
            "gross": "decimal",
            "refunds": "decimal",
            "chargebacks": "decimal",
            "fees": "decimal",
            "contract_bps": "int",
            "txn_count": "int",
            "status": "str",
            "reserve_rate": "float?",
            "bank_ref": "str?",
        },
        ("merchant_id", "batch_no"),
        settlement_rows,
    ),
    "logins": (
        {
            "user_id": "int",
            "at": "timestamp",
            "event": "str",
            "success": "bool",
            "ip": "str",
            "device_id": "str?",
            "country": "str",
            "lat": "float?",
            "lon": "float?",
            "mfa": "str?",
            "user_agent": "str",
            "latency_ms": "int",
        },
        ("user_id", "at"),
        login_rows,
    ),
}
