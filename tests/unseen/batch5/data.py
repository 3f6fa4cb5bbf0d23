"""Synthetic ATM withdrawals, chargeback disputes and subscription charges."""
import random
from datetime import datetime, timedelta, timezone
from decimal import Decimal

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
CENT = Decimal("0.01")
CITIES = [
    ("London", "GB", 51.51, -0.13),
    ("Manchester", "GB", 53.48, -2.24),
    ("Leeds", "GB", 53.80, -1.55),
    ("Glasgow", "GB", 55.86, -4.25),
    ("Madrid", "ES", 40.42, -3.70),
    ("Istanbul", "TR", 41.01, 28.98),
    ("Bangkok", "TH", 13.76, 100.50),
]
NARRATIVES = [
    None,
    "",
    "I did not make this purchase",
    "Card was STOLEN on holiday",
    "Item never arrived, order #{n}",
    "charged twice for order {n}",
    "Cancelled in March but still billed!!",
    "  goods damaged, refund promised but never received ",
    "Not as described. Call me on 07700 9{n}",
    "I will contact my lawyer and the ombudsman",
]
PRICES = {"basic": 799, "plus": 1499, "team": 2900, "enterprise": 7900}


def entities(size, rng, first, mu):
    """Yield (entity id, row count) until size rows are used up."""
    while size > 0:
        count = min(size, 900, 1 + int(rng.lognormvariate(mu, 0.9)))
        yield first, count
        first += rng.randint(1, 4)
        size -= count


def withdrawal_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    sites = max(10, size // 200)
    out = []
    for card, count in entities(size, rng, 400000, 3.5):
        when = START + timedelta(seconds=rng.randrange(150 * 86400))
        home = int(rand() ** 2 * 4)
        usual = [int(rand() ** 2 * sites) for _ in range(3)]
        balance = rng.lognormvariate(7, 0.9)
        outcome = "ok"
        for _ in range(count):
            quick = rand() < (0.15 if outcome == "ok" else 0.8)
            when += timedelta(seconds=20 + int(rng.expovariate(1 / (240 if quick else 280000))))
            place = home if rand() < 0.94 else rng.randrange(len(CITIES))
            city, country, lat, lon = CITIES[place]
            site = rng.choice(usual) if rand() < 0.7 else rng.randrange(sites)
            amount = min(800, 10 * (1 + int(rng.lognormvariate(1.7, 1))))
            if rand() < 0.1:
                balance += rng.lognormvariate(6.8, 0.5)
            if rand() < (0.4 if outcome == "wrong_pin" else 0.03):
                outcome = "wrong_pin"
            elif amount > balance:
                outcome = "insufficient_funds"
            elif rand() < (0.2 if site % 23 == 3 else 0.01):
                outcome = "hardware_fault"
            else:
                outcome = "ok"
                balance -= amount
            on_us = country == "GB" and site % 3 != 0
            fee = 0 if on_us or outcome != "ok" else 175 if country == "GB" else 200 + amount * 2
            journal = None
            if outcome == "hardware_fault":
                fault = rng.choice(
                    ["E101 note jam", "E204 cassette empty", "e310 Shutter", "timeout"]
                )
                journal = "%s; cassette=%d; retries=%d" % (
                    fault,
                    rng.randint(1, 4),
                    rng.randrange(4),
                )
            out.append(
                {
                    "card_id": card,
                    "withdrawn_at": when,
                    "atm_id": site * 10 + place,
                    "city": city,
                    "country": country,
                    "lat": round(lat + site % 17 / 200, 4),
                    "lon": round(lon + site % 13 / 200, 4),
                    "amount": amount,
                    "fee": fee * CENT,
                    "balance_after": round(balance, 2) if rand() < 0.9 else None,
                    "outcome": outcome,
                    "entry_mode": rng.choices(["chip", "contactless", "magstripe"], [80, 15, 5])[0],
                    "on_us": on_us,
                    "dispense_secs": round(rng.lognormvariate(2.2, 0.4), 2)
                    if outcome == "ok"
                    else None,
                    "journal": journal,
                }
            )
    return out


def dispute_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    out = []
    for merchant, count in entities(size, rng, 7000, 3.8):
        when = START + timedelta(seconds=rng.randrange(120 * 86400))
        sector = rng.choices(["retail", "travel", "digital", "gaming", "food"], [8, 3, 5, 2, 2])[0]
        skill = rand() * 0.4
        for number in range(1, count + 1):
            when += timedelta(seconds=1 + int(rng.expovariate(count / (300 * 86400))))
            cents = 100 + int(rng.lognormvariate(9.6 if sector == "travel" else 8.3, 1.1))
            docs = int(rand() ** 2 * 7)
            if rand() < 0.1:
                status = "open"
            elif docs == 0 and rand() < 0.6:
                status = "accepted"
            else:
                status = "won" if rand() < skill + docs * 0.08 else "lost"
            reason = rng.choices(
                ["10.4", "13.1", "13.3", "12.6", "13.2", "11.3"], [40, 22, 13, 8, 14, 3]
            )[0]
            text = rng.choice(NARRATIVES)
            out.append(
                {
                    "merchant_id": merchant,
                    "case_no": number,
                    "opened_at": when,
                    "purchased_at": when - timedelta(hours=12 + int(rng.lognormvariate(6.2, 0.9))),
                    "closed_at": None
                    if status == "open"
                    else when + timedelta(hours=rng.randint(24, 1800)),
                    "card_id": 400000 + int(rand() ** 2 * size),
                    "network": rng.choices(["visa", "mastercard", "amex"], [55, 37, 8])[0],
                    "reason_code": reason,
                    "sector": sector,
                    "amount": cents * CENT,
                    "recovered": (
                        (cents if rand() < 0.85 else cents // 2) if status == "won" else 0
                    )
                    * CENT,
                    "status": status,
                    "three_ds": rand() < (0.15 if reason == "10.4" else 0.5),
                    "evidence_docs": docs,
                    "fraud_score": None
                    if rand() < 0.07
                    else rand() ** (0.6 if reason == "10.4" else 2.5),
                    "narrative": text and text.format(n=rng.randrange(10000, 99999)),
                }
            )
    return out


def charge_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    plans = list(PRICES)
    domains = [
        "gmail.com",
        "Outlook.com",
        "yahoo.co.uk",
        "acme.example",
        "mailinator.com",
        "tempmail.io",
    ]
    out = []
    for subscriber, count in entities(size, rng, 100, 2.5):
        when = START - timedelta(seconds=rng.randrange(700 * 86400))
        level = rng.choices(range(4), [50, 28, 17, 5])[0]
        seats = 1 + int(rand() ** 3 * 20)
        currency = rng.choices(["GBP", "EUR", "USD"], [5, 3, 2])[0]
        email = "%s%d%s@%s" % (
            rng.choice(["sam", "a.khan", "billing", "Maria"]),
            rng.randrange(9999),
            "+trial" if rand() < 0.05 else "",
            rng.choices(domains, [45, 22, 10, 18, 3, 2])[0],
        )
        appetite = rng.lognormvariate(2.5, 0.9)
        attempt = 1
        renew = True
        for number in range(1, count + 1):
            if attempt == 1 and rand() < 0.06:
                level = max(0, min(3, level + rng.choice((-1, 1, 1))))
            if rand() < 0.04:
                renew = not renew
            coupon = (
                rng.choice(["WELCOME10", "save20", "BF-50", "FRIEND15 "]) if rand() < 0.1 else None
            )
            cents = PRICES[plans[level]] * (seats if level >= 2 else 1)
            if coupon:
                cents -= cents * int(coupon.strip()[-2:]) // 100
            rate = {"GBP": 20, "EUR": 21, "USD": 0}[currency] if rand() < 0.99 else 5
            failed = rand() < (0.08 if attempt == 1 else 0.5)
            out.append(
                {
                    "subscriber_id": subscriber,
                    "charge_no": number,
                    "billed_at": when,
                    "plan": plans[level],
                    "seats": seats if level >= 2 else 1,
                    "amount": cents * CENT,
                    "tax": (cents * rate + 50) // 100 * CENT,
                    "currency": currency,
                    "status": "failed" if failed else "refunded" if rand() < 0.025 else "paid",
                    "attempt": attempt,
                    "decline_code": rng.choices(["no_funds", "expired", "do_not_honor"], [6, 2, 3])[
                        0
                    ]
                    if failed
                    else None,
                    "coupon": coupon,
                    "usage_gb": round(appetite * rng.lognormvariate(0, 0.5), 3),
                    "email": email,
                    "auto_renew": renew,
                    "nps": 10 - int(rand() ** 2 * 11) if rand() < 0.12 else None,
                }
            )
            attempt = attempt + 1 if failed and attempt < 4 else 1
            when += timedelta(
                days=3 if attempt > 1 else 30 if rand() < 0.97 else rng.randint(60, 200)
            )
    return out


TABLES = {
    "withdrawals": (
        {
            "card_id": "int",
            "withdrawn_at": "timestamp",
            "atm_id": "int",
            "city": "str",
            "country": "str",
            "lat": "float",
            "lon": "float",
            "amount": "int",
            "fee": "decimal",
            "balance_after": "float?",
            "outcome": "str",
            "entry_mode": "str",
            "on_us": "bool",
            "dispense_secs": "float?",
            "journal": "str?",
        },
        ("card_id", "withdrawn_at"),
        withdrawal_rows,
    ),
    "disputes": (
        {
            "merchant_id": "int",
            "case_no": "int",
            "opened_at": "timestamp",
            "purchased_at": "timestamp",
            "closed_at": "timestamp?",
            "card_id": "int",
            "network": "str",
            "reason_code": "str",
            "sector": "str",
            "amount": "decimal",
            "recovered": "decimal",
            "status": "str",
            "three_ds": "bool",
            "evidence_docs": "int",
            "fraud_score": "float?",
            "narrative": "str?",
        },
        ("merchant_id", "case_no"),
        dispute_rows,
    ),
    "charges": (
        {
            "subscriber_id": "int",
            "charge_no": "int",
            "billed_at": "timestamp",
            "plan": "str",
            "seats": "int",
            "amount": "decimal",
            "tax": "decimal",
            "currency": "str",
            "status": "str",
            "attempt": "int",
            "decline_code": "str?",
            "coupon": "str?",
            "usage_gb": "float",
            "email": "str",
            "auto_renew": "bool",
            "nps": "int?",
        },
        ("subscriber_id", "charge_no"),
        charge_rows,
    ),
}
