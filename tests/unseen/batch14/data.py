"""Synthetic tables: merchant acquiring, prepaid cards and instant payments."""

import random
from datetime import datetime, timedelta, timezone

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
DAY = 86400
HOUR_WEIGHTS = [2, 1, 1, 1, 1, 2, 3, 5, 7, 8, 9, 10, 12, 11, 9, 9, 10, 12, 12, 10, 8, 6, 4, 3]


def _entities(rng, size, typical, first_id):
    """(id, row count) pairs that add up to size; one entity holds 5% of the rows."""
    big = size // 20
    left = size - big
    counts = []
    while left:
        n = min(left, max(1, big // 2), 1 + int(typical * rng.lognormvariate(0, 0.9)))
        counts.append(n)
        left -= n
    counts.insert(len(counts) // 3, big)
    result = []
    entity = first_id
    for n in counts:
        entity += rng.choice((1, 1, 1, 2, 3))
        result.append((entity, n))
    return result


def _times(rng, n, burstiness):
    """n increasing times within about half a year, with bursts and some long silences."""
    first = rng.choice((0, 0, 0, rng.randrange(120)))
    quiet = rng.random() < 0.12
    seconds = []
    for hour in rng.choices(range(24), HOUR_WEIGHTS, k=n):
        if seconds and rng.random() < burstiness:
            seconds.append(seconds[-1] + rng.randint(5, 420))
            continue
        day = rng.randrange(first, 182)
        if quiet and 50 < day < 140:
            day = rng.randrange(140, 182)
        seconds.append(day * DAY + hour * 3600 + rng.randrange(3600))
    return [START + timedelta(seconds=s) for s in sorted(seconds)]


MCCS = [(5411, 28), (5812, 35), (5732, 190), (4722, 420), (7995, 60), (5967, 25), (5651, 65)]
BRANDS = ["NORTHSTAR", "BLUE FERN", "ACME", "QUICKMART", "LUNA", "OAK & IRON", "ZENITH", "PIXEL"]
TRADES = ["STORES", "TRAVEL", "DIGITAL", "CAFE", "OUTLET", "GAMES", "HEALTH", "MEDIA", "HOME"]
ISSUERS = ["GB"] * 12 + ["US", "US", "DE", "FR", "IE", "ES", "BR", "NG"]


def acquiring_rows(size, seed):
    rng = random.Random(f"acquiring-{seed}")
    cards = size // 4
    rows = []
    for merchant, n in _entities(rng, size, 32, 10000):
        mcc, ticket = rng.choice(MCCS)
        bad = rng.random() < 0.12
        online = mcc in (4722, 7995, 5967) or rng.random() < 0.25
        name = f"{rng.choice(BRANDS)} {rng.choice(TRADES)}"
        descriptor = (
            rng.choice(("", "", "PAY*", "SQ *"))
            + rng.choice((name, name, name.title()))
            + rng.choice(("", " LTD", " Ltd.", ".COM", f" #{rng.randrange(900)}"))
        )
        payout = f"ACC{rng.randrange(max(12, size // 45)):07d}"
        regulars = [rng.randrange(cards) for _ in range(1 + n // 5)]
        sales = []
        previous = None
        for number, ts in enumerate(_times(rng, n, 0.6 if bad else 0.15), 1):
            card = rng.choice(regulars) if rng.random() < 0.4 else rng.randrange(cards)
            amount = round(0.5 + ticket * rng.lognormvariate(-0.2, 0.7), 2)
            kind = "sale"
            probe = bad and rng.random() < 0.35
            if probe:
                amount = rng.choice((0.5, 1.0, 1.0, 1.99))
                card = merchant % 7 + 140 * rng.randrange(max(4, cards // 175))
            elif previous and ts - previous[0] < timedelta(minutes=5) and rng.random() < 0.2:
                card, amount = previous[1:]
            elif sales and rng.random() < (0.14 if bad else 0.04):
                kind = "refund"
                if rng.random() < 0.8:
                    card, amount = rng.choice(sales[-10:])
            approved = kind == "refund" or rng.random() > (0.7 if probe else 0.07)
            risk = 0.015 + 0.07 * bad + 0.4 * (card % 41 == 0)
            disputed = approved and kind == "sale" and rng.random() < risk
            score = rng.betavariate(4, 3) if disputed or probe else rng.betavariate(1.5, 6)
            if approved and kind == "sale":
                sales.append((card, amount))
            previous = (ts, card, amount)
            lag = timedelta(days=min(120, 2 + int(rng.gammavariate(2.5, 12))))
            modes = ("ecom", "ecom", "ecom", "stored") if online else ("chip", "tap", "tap")
            rows.append(
                {
                    "merchant_id": merchant,
                    "txn_no": number,
                    "ts": ts,
                    "kind": kind,
                    "card_id": 5000000 + card,
                    "card_bin": str(412000 + (card % 140) * 977),
                    "issuer_country": ISSUERS[card % 20],
                    "mcc": mcc,
                    "descriptor": descriptor,
                    "payout_account": payout,
                    "amount": amount,
                    "entry_mode": "keyed" if rng.random() < 0.04 else rng.choice(modes),
                    "three_ds": online and rng.random() < (0.3 if disputed else 0.65),
                    "approved": approved,
                    "decline_code": None if approved else rng.choice(("05", "51", "14", "N7")),
                    "fraud_score": None if rng.random() < 0.05 else round(score, 4),
                    "chargeback_at": ts + lag if disputed else None,
                    "chargeback_reason": (
                        rng.choice(("10.4", "10.4", "10.1", "13.1", "13.3", "12.6"))
                        if disputed
                        else None
                    ),
                }
            )
    return rows


CITIES = [
    ("GB", 51.51, -0.13),
    ("GB", 53.48, -2.24),
    ("GB", 55.86, -4.25),
    ("IE", 53.35, -6.26),
    ("ES", 40.42, -3.70),
    ("RO", 44.43, 26.10),
    ("TR", 41.01, 28.98),
    ("AE", 25.20, 55.27),
]
CATEGORIES = ["grocery", "grocery", "transport", "dining", "gambling", "crypto", "gift_cards"]


def prepaid_rows(size, seed):
    rng = random.Random(f"prepaid-{seed}")
    rows = []
    for card, n in _entities(rng, size, 16, 700000):
        program = rng.choice(("travel", "payroll", "gift", "teen", "everyday"))
        kyc = rng.choice((0, 1, 1, 2, 2))
        mule = rng.random() < 0.12
        home = rng.choice(CITIES[:3] * 3 + CITIES)
        pool = max(5, size // 300) if mule else size // 6
        devices = [rng.randrange(pool) for _ in range(rng.choice((1, 1, 2)))]
        sources = [f"fs_{rng.randrange(pool):06x}" for _ in range(rng.choice((1, 2, 3)))]
        balance = 0
        for seq, ts in enumerate(_times(rng, n, 0.5 if mule else 0.2), 1):
            country, lat, lon = home if rng.random() < 0.94 else rng.choice(CITIES)
            source = outlet = category = method = None
            if balance < 1500 or rng.random() < (0.25 if mule else 0.1):
                event = "topup"
                method = rng.choice(("cash", "debit_card", "debit_card", "bank"))
                amount = rng.choice((1000, 2000, 5000, 5000, 10000, 25000))
                if mule:
                    amount = rng.randrange(400, 500) * 100
                if method == "cash":
                    outlet = 100 + rng.randrange(max(8, size // 500))
                else:
                    source = rng.choice(sources)
            elif rng.random() < (0.6 if mule else 0.12):
                event = "atm"
                machine = rng.randrange(max(1, size // 4000))
                outlet = 20000 + CITIES.index((country, lat, lon)) * 100 + machine
                amount = max(1000, balance // 1000 * 1000) if mule else rng.randint(1, 8) * 1000
            elif rng.random() < 0.05:
                event, amount = "fee", rng.choice((99, 150, 299))
            else:
                event = "purchase"
                category = rng.choice(CATEGORIES)
                outlet = 50000 + int(rng.random() ** 2 * (size // 25))
                amount = 50 + int(rng.lognormvariate(7.3, 1.0))
            declined = rng.random() < 0.04 or (event != "topup" and amount > balance)
            if not declined:
                balance += amount if event == "topup" else -amount
            if rng.random() < 0.005:
                balance += rng.choice((25, 100, 500, 1999))
            located = outlet is not None and rng.random() < 0.9
            rows.append(
                {
                    "card_id": card,
                    "seq": seq,
                    "at": ts,
                    "event": event,
                    "amount_pence": amount,
                    "balance_pence": balance,
                    "declined": declined,
                    "program": program,
                    "kyc_level": kyc,
                    "load_method": method,
                    "funding_source": source,
                    "device_id": rng.choice(devices) if source else None,
                    "outlet_id": outlet,
                    "category": category,
                    "country": country,
                    "lat": round(lat + rng.gauss(0, 0.05), 4) if located else None,
                    "lon": round(lon + rng.gauss(0, 0.05), 4) if located else None,
                }
            )
    return rows


BANKS = ["ALBION", "BRIGHT", "CALDER", "DELTA", "EVERY", "FLINT", "GRANITE"]
NAMES = ["John", "Aisha", "Maria", "Wei", "Tom", "Priya", "Olu", "Eva", "Sam", "Ivan", "Zoe"]
SURNAMES = ["Smith", "Khan", "Garcia", "Chen", "Jones", "Patel", "Okafor", "Novak", "Murphy"]
USUAL = ["rent", "Rent march", "dinner", "thanks!", "bills", "savings", "gift", "car", None, None]
LURES = ["URGENT safe account", "crypto investment", "HMRC fine", "customs fee", "puppy deposit"]


def instant_rows(size, seed):
    rng = random.Random(f"instant-{seed}")
    entities = _entities(rng, size, 13, 3000000)
    accounts = [account for account, _ in entities]
    mules = rng.sample(accounts, max(4, len(accounts) // 40))
    mule_set = set(mules)
    rows = []
    for index, (payer, n) in enumerate(entities):
        near = [a for a in accounts[max(0, index - 6) : index + 7] if a != payer]
        circle = rng.sample(near, 3) + [9000000 + int(rng.random() ** 3 * (size // 40))]
        usual = rng.lognormvariate(4.0, 0.7)
        network = rng.randrange(size // 12)
        for number, ts in enumerate(_times(rng, n, 0.22), 1):
            scam = rng.random() < 0.025
            if scam or (payer in mule_set and rng.random() < 0.4):
                payee, amount = rng.choice(mules), rng.lognormvariate(6.7, 0.8)
            else:
                payee = rng.choice(circle) if rng.random() < 0.82 else rng.choice(accounts)
                amount = usual * rng.lognormvariate(0, 0.8)
            if payee == payer:
                payee = circle[0]
            amount = float(max(10, round(amount, -1))) if rng.random() < 0.3 else amount
            name = f"{NAMES[payee % 11]} {SURNAMES[payee % 9]}"
            if scam and rng.random() < 0.7:
                name = f"{rng.choice(NAMES)} {rng.choice(SURNAMES)}"
            elif rng.random() < 0.15:
                name = rng.choice((name.upper(), "Mr " + name, f"{name[0]}. {name.split()[1]}"))
            reference = rng.choice(LURES if rng.random() < (0.6 if scam else 0.01) else USUAL)
            if rng.random() < 0.12:
                reference = rng.choice(("INV-%d", "inv %d", "Invoice #%d")) % rng.randint(100, 160)
            net = rng.randrange(12) if rng.random() < (0.4 if scam else 0.02) else network
            status = rng.choices(("settled", "rejected", "held", "timeout"), (93, 3, 3, 1))[0]
            latency = int(rng.lognormvariate(6.2 + 0.1 * (payee % 7), 0.6))
            check = rng.choices(
                ("match", "close", "no_match", None), (30, 20, 45, 5) if scam else (84, 8, 3, 5)
            )[0]
            rows.append(
                {
                    "payer_id": payer,
                    "payment_no": number,
                    "sent_at": ts,
                    "payee_id": payee,
                    "payee_name": name,
                    "payer_bank": BANKS[payer % 7],
                    "payee_bank": BANKS[payee % 7],
                    "amount": round(max(1.0, amount), 2),
                    "reference": reference,
                    "name_check": check,
                    "channel": rng.choice(("app", "app", "app", "web", "api")),
                    "ip": f"10.{net // 256}.{net % 256}.{rng.randint(1, 4)}",
                    "status": status,
                    "latency_ms": None if status == "timeout" else latency,
                    "scam_reported": scam and status == "settled" and rng.random() < 0.8,
                }
            )
    return rows


TABLES = {
    "acquiring": (
        {
            "merchant_id": "int",
            "txn_no": "int",
            "ts": "timestamp",
            "kind": "str",
            "card_id": "int",
            "card_bin": "str",
            "issuer_country": "str",
            "mcc": "int",
            "descriptor": "str",
            "payout_account": "str",
            "amount": "float",
            "entry_mode": "str",
            "three_ds": "bool",
            "approved": "bool",
            "decline_code": "str?",
            "fraud_score": "float?",
            "chargeback_at": "timestamp?",
            "chargeback_reason": "str?",
        },
        ["merchant_id", "txn_no"],
        acquiring_rows,
    ),
    "prepaid": (
        {
            "card_id": "int",
            "seq": "int",
            "at": "timestamp",
            "event": "str",
            "amount_pence": "int",
            "balance_pence": "int",
            "declined": "bool",
            "program": "str",
            "kyc_level": "int",
            "load_method": "str?",
            "funding_source": "str?",
            "device_id": "int?",
            "outlet_id": "int?",
            "category": "str?",
            "country": "str",
            "lat": "float?",
            "lon": "float?",
        },
        ["card_id", "seq"],
        prepaid_rows,
    ),
    "instant": (
        {
            "payer_id": "int",
            "payment_no": "int",
            "sent_at": "timestamp",
            "payee_id": "int",
            "payee_name": "str",
            "payer_bank": "str",
            "payee_bank": "str",
            "amount": "float",
            "reference": "str?",
            "name_check": "str?",
            "channel": "str",
            "ip": "str",
            "status": "str",
            "latency_ms": "int?",
            "scam_reported": "bool",
        },
        ["payer_id", "payment_no"],
        instant_rows,
    ),
}
