"""Synthetic tables: business payments, buy-now-pay-later orders, ATM and cash agent activity."""

import random
from datetime import datetime, timedelta, timezone

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
FIRST = "Ana Ben Chloe Dmitri Elif Farid Grace Hugo Ines Jonas Kemi Liam Mei Noor Oskar Zoë".split()
LAST = (
    "Adeyemi Becker Costa Dubois Evans Fischer García Haddad Ivanov Jensen Khan Lopez Müller "
    "Novak O'Brien Patel Rossi Smith Tanaka Weber"
).split()
TRADES = "Logistics Supplies Consulting Trading Builders Foods Media Holdings".split()
INDUSTRIES = "construction retail hospitality software transport care staffing".split()
CATEGORIES = {
    "fashion": 4.2,
    "beauty": 3.7,
    "electronics": 5.7,
    "home": 5.0,
    "travel": 6.0,
    "gaming": 4.4,
    "jewellery": 5.5,
}
REGIONS = {
    "Nairobi": (-1.29, 36.82),
    "Coast": (-4.04, 39.67),
    "Nyanza": (-0.09, 34.77),
    "Rift": (0.51, 35.27),
    "Central": (-0.42, 36.95),
    "North": (2.33, 37.99),
}


def _row_counts(rng, size, typical):
    """Rows per entity: a long tail, and one entity with 5% of the table."""
    big = size // 20
    left = size - big
    counts = []
    while left:
        n = min(left, max(1, big // 2), 1 + int(rng.lognormvariate(0, 0.85) * typical))
        counts.append(n)
        left -= n
    counts.insert(len(counts) // 3, big)
    return counts


def _skewed(rng, n):
    return int(n * rng.random() ** 2.2)


def _times(rng, n, days, burst, burst_seconds):
    """n ascending times, mostly by day, some of them in quick succession."""
    seconds = []
    for _ in range(n):
        if seconds and rng.random() < burst:
            seconds.append(seconds[-1] + rng.randint(10, burst_seconds))
        else:
            hour = rng.randrange(24) if rng.random() < 0.15 else rng.randint(8, 18)
            seconds.append(rng.randrange(days) * 86400 + hour * 3600 + rng.randrange(3600))
    return [START + timedelta(seconds=s) for s in sorted(seconds)]


def _person(n):
    return f"{FIRST[n % 16]} {chr(65 + n // 320 % 26)}. {LAST[n // 16 % 20]}"


def _iban(n):
    return f"GB{10 + n % 89}PAYX{n:014d}"


def business_payments(size, seed):
    rng = random.Random(f"business-{seed}")
    counts = _row_counts(rng, size, 28)
    rows = []
    for index, n in enumerate(counts):
        account = 1000 + index
        industry = rng.choice(INDUSTRIES)
        shady = index % 9 == 4
        staff = []
        for _ in range(max(1, n // 14)):
            person = rng.randrange(size // 8)
            bank = 900000 + rng.randrange(size // 300) if rng.random() < 0.1 else person
            staff.append([person, bank, rng.lognormvariate(7.8, 0.35)])
        suppliers = [_skewed(rng, size // 25) for _ in range(2 + n // 15)]
        partners = [
            1000 + (index + rng.choice([-3, -2, -1, 1, 2, 3])) % len(counts) for _ in range(3)
        ]
        partners.append(1000 + (index + 1 + _skewed(rng, len(counts) - 1)) % len(counts))
        users = [f"u{account}-{i}" for i in range(rng.randint(2, 4))]
        if rng.random() < 0.3:
            users.append(f"bureau-{rng.randrange(2 + len(counts) // 12)}")
        for number, ts in enumerate(_times(rng, n, 180, 0.3, 5400), 1):
            kind = rng.choices(
                ["payroll", "supplier", "transfer", "tax", "receipt"], [40, 25, 12, 5, 18]
            )[0]
            employee = internal = None
            country = "GB"
            amount = rng.lognormvariate(7.5, 1.1)
            if kind == "payroll":
                member = rng.choice(staff)
                if rng.random() < 0.03:
                    member[1] = 900000 + rng.randrange(size // 300)
                employee, iban, name = member[0], _iban(member[1]), _person(member[0])
                amount = member[2] * (rng.uniform(2, 4) if rng.random() < 0.03 else 1)
                amount *= rng.uniform(0.97, 1.03)
                reference = f"SALARY {ts.year}-{ts.month:02d}"
            elif kind == "supplier":
                s = rng.choice(suppliers)
                iban = _iban(rng.choice(staff)[1] if rng.random() < 0.03 else 2000000 + s)
                name = f"{LAST[s % 20]} {TRADES[s // 20 % 8]} {s // 160 or ''}".strip()
                name += rng.choice([" Ltd", " Ltd", " Ltd.", " Limited", ""])
                name = name.upper() if rng.random() < 0.2 else name
                country = ["GB", "GB", "GB", "DE", "GB", "US", "AE", "GB", "CN", "CY", "GB"][s % 11]
                invoice = rng.randrange(1, 90)
                amount = 80 + (s * 7919 + invoice * 104729) % 900000 / 100
                reference = rng.choice(["INV-{:04d}", "inv {}", "Invoice #{}"]).format(invoice)
            elif kind == "transfer":
                internal = rng.choice(partners)
                iban, name = _iban(5000000 + internal), f"Business {internal}"
                amount = round(amount * 2, -2) + 100
                reference = rng.choice(["loan", "Loan repayment", "mgmt fee", "URGENT consulting"])
            elif kind == "tax":
                iban, name, reference = _iban(9999999), "HMRC", f"PAYE {ts.month:02d}"
            else:
                payer = _skewed(rng, size // 10)
                iban, name = _iban(3000000 + payer), _person(payer)
                amount *= 4
                reference = rng.choice(["sales", "order", "refund", "crypto otc", "gift", "sales"])
            if shady and kind in ("supplier", "transfer") and rng.random() < 0.5:
                amount = rng.uniform(9000, 9999)
            initiator = rng.choice(users)
            rows.append(
                {
                    "account_id": account,
                    "payment_no": number,
                    "ts": ts,
                    "industry": industry,
                    "kind": kind,
                    "amount": round(amount, 2),
                    "party_iban": iban,
                    "party_name": name,
                    "party_country": country,
                    "to_account": internal,
                    "employee_id": employee,
                    "initiator": initiator,
                    "approver": rng.choice(users) if rng.random() < 0.7 else None,
                    "reference": reference if rng.random() < 0.94 else None,
                    "status": rng.choices(["settled", "returned", "held"], [93, 4, 3])[0],
                    "same_day": rng.random() < (0.5 if shady else 0.15),
                }
            )
    return rows


def bnpl_orders(size, seed):
    rng = random.Random(f"bnpl-{seed}")
    categories = list(CATEGORIES)
    rows = []
    for index, n in enumerate(_row_counts(rng, size, 6)):
        customer = 50000 + index
        risky = rng.random() < 0.12
        ring = rng.randrange(3 + size // 500)
        handle = f"{rng.choice(FIRST)}.{rng.choice(LAST)}{index}".lower()
        if risky and rng.random() < 0.85:
            handle = rng.choice(["deal.hunter", "dealhunter", "Deal.Hunter"]) + f"{ring}+{index}"
        email = handle + "@" + rng.choice(["gmail.com", "gmail.com", "outlook.com", "tmpbox.io"])
        home = f"{rng.randint(1, 200)} {rng.choice(LAST)} Road, Z{rng.randrange(size // 20)}"
        score = None if rng.random() < 0.1 else int(rng.gauss(570 if risky else 690, 65))
        referrer = 50000 + rng.randrange(index) if index and rng.random() < 0.45 else None
        limit = rng.choice([300, 600, 1000, 2000, 3500])
        for number, ts in enumerate(_times(rng, n, 360, 0.45 if risky else 0.12, 7200), 1):
            merchant = _skewed(rng, 20 + size // 150)
            category = categories[merchant % 7]
            amount = round(rng.lognormvariate(CATEGORIES[category], 0.6), 2)
            approved = rng.random() > (0.3 if risky else 0.07)
            late = None
            if approved:
                trouble = (0.4 if risky else 0.07) + (0.2 if merchant % 17 == 3 else 0)
                late = int(rng.expovariate(1 / 55)) + 1 if rng.random() < trouble else 0
            device, address = f"d{index:06x}{rng.randrange(2)}", home
            if risky and rng.random() < 0.4:
                device = f"r{ring:05x}{rng.randrange(3)}"
            if risky and rng.random() < 0.35:
                address = rng.choice(["Unit {} Dock Street", "unit {}, dock st."]).format(
                    ring + (rng.random() < 0.05)
                )
            refund = None
            if approved and rng.random() < (0.2 if risky else 0.06):
                refund = round(amount * rng.choice([1, 1, 0.5, 0.25]), 2)
            rows.append(
                {
                    "customer_id": customer,
                    "order_no": number,
                    "ordered_at": ts,
                    "merchant_id": 700 + merchant,
                    "category": category,
                    "amount": amount,
                    "instalments": rng.choice([3, 4, 4, 6, 12]),
                    "approved": approved,
                    "credit_score": None if score is None else score + rng.randint(-15, 15),
                    "credit_limit": limit,
                    "days_late": late,
                    "refund": refund,
                    "device_id": device if rng.random() < 0.96 else None,
                    "email": email,
                    "ship_to": address,
                    "referred_by": referrer,
                    "promo": rng.choice(["WELCOME10", "SPRING", "VIP20"] + [None] * 14),
                }
            )
    return rows


def cash_activity(size, seed):
    rng = random.Random(f"cash-{seed}")
    counts = _row_counts(rng, size, 55)
    cards = size // 7
    rows = []
    for index, n in enumerate(counts):
        region = rng.choice(list(REGIONS))
        lat, lon = (round(x + rng.gauss(0, 0.15), 4) for x in REGIONS[region])
        is_atm = index % 5 < 2
        operator = f"OP{_skewed(rng, 4 + len(counts) // 25):03d}"
        skimmed = index % 15 == 1
        cash = 600000
        card = 0
        previous = None
        for number, ts in enumerate(_times(rng, n, 45, 0.35, 420), 1):
            quick = previous is not None and (ts - previous).total_seconds() < 420
            previous = ts
            if not (quick and rng.random() < 0.55):
                if rng.random() < 0.7:
                    card = (index * cards // len(counts) + rng.randrange(12 + n // 10)) % cards
                else:
                    card = _skewed(rng, cards)
            kind = rng.choices(
                ["withdrawal", "deposit", "balance", "send"],
                [75, 8, 17, 0] if is_atm else [38, 37, 5, 20],
            )[0]
            amount = max(100, int(round(rng.lognormvariate(8.4, 1.1), -2)))
            if kind == "deposit" and card % 13 == 0:
                amount = rng.randrange(90000, 100000, 500)
            result = rng.choices(
                ["ok", "bad_pin", "no_funds", "timeout", "reversed"],
                [70, 18, 4, 4, 4] if skimmed else [88, 4, 4, 2, 2],
            )[0]
            if kind == "balance":
                amount = 0
            if cash < 60000 and rng.random() < 0.4:
                kind, amount, result = "refill", 500000, "ok"
            if kind == "withdrawal" and amount > cash:
                result = "no_cash"
            if result == "ok":
                cash += -amount if kind == "withdrawal" else amount
            if rng.random() < (0.05 if index % 11 == 2 else 0.002):
                cash = max(0, cash - rng.randrange(500, 20000, 500))
            recipient = None
            if kind == "send":
                step = rng.randint(1, 6) if rng.random() < 0.7 else None
                recipient = 400000 + ((card + step) % cards if step else _skewed(rng, cards))
            rows.append(
                {
                    "terminal_id": 200 + index,
                    "txn_no": number,
                    "at": ts,
                    "is_atm": is_atm,
                    "operator": operator,
                    "region": region,
                    "lat": lat,
                    "lon": lon,
                    "kind": kind,
                    "card_id": None if kind == "refill" else 400000 + card,
                    "recipient_card": recipient,
                    "amount": amount,
                    "fee": 0.0 if kind in ("refill", "balance") else round(25 + amount * 0.004, 2),
                    "result": result,
                    "cash_after": cash if rng.random() < 0.97 else None,
                    "entry": rng.choices(["chip", "stripe", "phone"], [70, 7, 23])[0],
                    "disputed": kind == "withdrawal"
                    and rng.random() < (0.15 if card % 19 == 0 else 0.008),
                }
            )
    return rows


TABLES = {
    "business_payments": (
        {
            "account_id": "int",
            "payment_no": "int",
            "ts": "timestamp",
            "industry": "str",
            "kind": "str",
            "amount": "float",
            "party_iban": "str",
            "party_name": "str",
            "party_country": "str",
            "to_account": "int?",
            "employee_id": "int?",
            "initiator": "str",
            "approver": "str?",
            "reference": "str?",
            "status": "str",
            "same_day": "bool",
        },
        ["account_id", "payment_no"],
        business_payments,
    ),
    "bnpl_orders": (
        {
            "customer_id": "int",
            "order_no": "int",
            "ordered_at": "timestamp",
            "merchant_id": "int",
            "category": "str",
            "amount": "float",
            "instalments": "int",
            "approved": "bool",
            "credit_score": "int?",
            "credit_limit": "int",
            "days_late": "int?",
            "refund": "float?",
            "device_id": "str?",
            "email": "str",
            "ship_to": "str",
            "referred_by": "int?",
            "promo": "str?",
        },
        ["customer_id", "order_no"],
        bnpl_orders,
    ),
    "cash_activity": (
        {
            "terminal_id": "int",
            "txn_no": "int",
            "at": "timestamp",
            "is_atm": "bool",
            "operator": "str",
            "region": "str",
            "lat": "float",
            "lon": "float",
            "kind": "str",
            "card_id": "int?",
            "recipient_card": "int?",
            "amount": "int",
            "fee": "float",
            "result": "str",
            "cash_after": "int?",
            "entry": "str",
            "disputed": "bool",
        },
        ["terminal_id", "txn_no"],
        cash_activity,
    ),
}
