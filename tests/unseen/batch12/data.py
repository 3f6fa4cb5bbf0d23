"""Synthetic tables: card authorisations, wallet-to-wallet transfers and loan instalments."""

import random
from datetime import datetime, timedelta, timezone

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
HOUR_WEIGHTS = [3, 2, 1, 1, 1, 2, 4, 7, 9, 9, 10, 12, 14, 12, 10, 10, 11, 13, 14, 12, 10, 8, 6, 4]
TRADES = [
    (5411, "FRESHMART", 3.4),
    (5812, "BISTRO", 3.3),
    (5814, "COFFEE HUT", 1.8),
    (5541, "FUELSTOP", 3.8),
    (5411, "CORNER FOODS", 2.6),
    (5732, "GADGET BARN", 5.0),
    (4511, "SKYHOP AIR", 5.6),
    (7995, "LUCKY SPIN", 3.9),
    (4899, "STREAMBOX", 2.4),
    (5651, "THREADS", 4.0),
    (6051, "COINSWAP", 5.2),
]
COUNTRIES = ["GB", "GB", "GB", "GB", "GB", "FR", "DE", "US", "ES", "NL", "TR", "BR", "TH"]
MEMOS = [
    "rent",
    "Rent march",
    "dinner last night",
    "thanks!",
    "loan repayment",
    "tickets",
    "happy birthday",
    "bills",
    "URGENT release fee",
    "crypto investment",
    "gift card for boss",
    "car deposit",
]


def _counts(rng, size, typical, cap, busy_share):
    """Skewed rows per entity that add up to size, with one unusually active entity."""
    busy = int(size * busy_share)
    counts, left = [], size - busy
    while left > 0:
        count = min(left, cap, max(1, int(rng.lognormvariate(0, 0.9) * typical)))
        counts.append(count)
        left -= count
    if busy:
        counts.insert(len(counts) // 3, busy)
    return counts


def _skewed(rng, n, power=2.5):
    return int(n * rng.random() ** power)


def _times(rng, count, days, burst):
    times = []
    for hour in rng.choices(range(24), HOUR_WEIGHTS, k=count):
        if times and rng.random() < burst:
            times.append(times[-1] + timedelta(seconds=rng.randint(5, 400)))
        else:
            seconds = hour * 3600 + rng.randrange(3600)
            times.append(START + timedelta(days=rng.randrange(days), seconds=seconds))
    return sorted(times)


def card_auths(size, seed):
    rng = random.Random(f"card_auths {seed}")
    merchants = max(20, size // 45)
    out, card = [], 400000
    for count in _counts(rng, size, 11, 250, 0.04):
        card += rng.randint(1, 6)
        home = rng.choice(COUNTRIES[:8])
        usual = [_skewed(rng, merchants) for _ in range(4)]
        risky = rng.random() < 0.06
        times = _times(rng, count, 150, 0.5 if risky else 0.12)
        for number, at in enumerate(times, 1):
            repeat = number > 1 and at - times[number - 2] < timedelta(seconds=120)
            if repeat and rng.random() < 0.4:
                merchant, amount = out[-1]["merchant_id"] - 1000, out[-1]["amount"]
            else:
                merchant = rng.choice(usual) if rng.random() < 0.6 else _skewed(rng, merchants)
                amount = round(rng.lognormvariate(TRADES[merchant % len(TRADES)][2], 0.8), 2)
                if risky and rng.random() < 0.35:
                    amount = rng.choice([0.5, 0.99, 1.0, 1.5])
            mcc, brand, _ = TRADES[merchant % len(TRADES)]
            online = mcc in (4511, 7995, 4899, 6051) or rng.random() < 0.2
            device = None
            if online and rng.random() < 0.9:
                device = f"dv-{card:x}-{_skewed(rng, 3)}"
                if rng.random() < (0.5 if risky else 0.01):
                    device = f"dv-pool-{card // 300}-{_skewed(rng, 5, 1.5)}"
            approved = rng.random() > (0.4 if risky else 0.06)
            reasons = ["insufficient_funds", "do_not_honour", "bad_cvv", "expired", "velocity"]
            country = rng.choice(COUNTRIES) if rng.random() < (0.4 if risky else 0.06) else home
            prefix = ["", "", "", "SQ *", "PAYPAL *", "ZTL*"][merchant % 6]
            present = rng.choices(["contactless", "chip", "magstripe"], [65, 31, 4])[0]
            out.append(
                {
                    "card_id": card,
                    "auth_no": number,
                    "authorised_at": at,
                    "merchant_id": 1000 + merchant,
                    "mcc": mcc,
                    "descriptor": f"{prefix}{brand} #{merchant:04d}",
                    "amount": amount,
                    "country": None if rng.random() < 0.015 else country,
                    "entry_mode": "ecom" if online else present,
                    "device_id": device,
                    "approved": approved,
                    "decline_reason": None if approved else reasons[_skewed(rng, 5, 1.8)],
                    "charged_back": approved and rng.random() < (0.15 if risky else 0.004),
                }
            )
    return out


def wallet_transfers(size, seed):
    rng = random.Random(f"wallet_transfers {seed}")
    counts = _counts(rng, size, 5, 120, 0.03)
    if not counts:
        return []
    n = len(counts)
    wallets = [10000 + 3 * i for i in range(n)]
    hubs = [n // 3] + [rng.randrange(n) for _ in range(max(2, n // 60))]
    out = []
    for i, count in enumerate(counts):
        circle = i - i % 12
        insular = (i // 12) % 5 == 4
        friends = [min(n - 1, circle + rng.randrange(12)) for _ in range(3)]
        verified = rng.random() < 0.85
        structurer = rng.random() < 0.02
        for number, at in enumerate(_times(rng, count, 90, 0.15), 1):
            draw = rng.random()
            if count > 120 or (not insular and draw > 0.92):
                target = rng.randrange(n)
            elif insular or draw < 0.75:
                target = rng.choice(friends)
            else:
                target = hubs[_skewed(rng, len(hubs))]
            if target == i:
                target = (i + 1) % n
            cents = int(rng.lognormvariate(8.4, 1.3)) + 100
            if structurer and rng.random() < 0.6:
                cents = rng.randrange(900000, 1000000, 1000)
            elif rng.random() < 0.3:
                cents = max(1000, cents // 1000 * 1000)
            memo = MEMOS[_skewed(rng, len(MEMOS), 1.7)] if rng.random() < 0.6 else None
            if memo and rng.random() < 0.15:
                memo += f" INV-{rng.randrange(100000):05d}"
            out.append(
                {
                    "wallet_id": wallets[i],
                    "transfer_no": number,
                    "sent_at": at,
                    "to_wallet_id": None if rng.random() < 0.07 else wallets[target],
                    "amount_cents": cents,
                    "channel": rng.choices(["app", "web", "qr", "api"], [65, 20, 11, 4])[0],
                    "status": rng.choices(["settled", "failed", "reversed"], [94, 4, 2])[0],
                    "memo": memo,
                    "sender_verified": verified,
                }
            )
    return out


def instalments(size, seed):
    rng = random.Random(f"instalments {seed}")
    cutoff = START + timedelta(days=730)
    out, borrower = [], 70000
    for count in _counts(rng, size, 12, 90, 0.02):
        borrower += rng.randint(1, 4)
        score = max(300, min(850, int(rng.gauss(665, 75))))
        shaky = max(0.02, (760 - score) / 700)
        thin_file = rng.random() < 0.08
        broker = None if rng.random() < 0.35 else 1 + _skewed(rng, max(8, size // 400))
        account = f"GB{borrower * 7919 % 10**8:08d}"
        if rng.random() < 0.05:
            account = f"GB99{rng.randrange(max(2, size // 1000)):06d}"
        region = ["London", "South East", "North West", "Midlands", "Scotland", "Wales"][
            _skewed(rng, 6, 1.5)
        ]
        loan = 0
        while count:
            loan += 1
            product, term, level = rng.choice(
                [("bnpl", 3, 8.3), ("bnpl", 4, 8.3), ("personal", 12, 9.8), ("auto", 18, 10.4)]
            )
            term = min(term, count)
            count -= term
            opened = START + timedelta(days=rng.randrange(700 - 30 * term))
            due_cents = int(rng.lognormvariate(level, 0.5))
            apr = round(max(2.9, 38 - score / 25 + rng.gauss(0, 2)), 1)
            stopped = False
            for number in range(1, term + 1):
                due = opened + timedelta(days=30 * number)
                stopped = rng.random() < (0.8 if stopped else shaky / 5)
                late = rng.expovariate(1 / 20) if rng.random() < shaky else -3 * rng.random()
                paid_at = due + timedelta(seconds=int(late * 86400))
                unpaid = stopped or paid_at > cutoff
                paid = due_cents if rng.random() > shaky / 3 else int(due_cents * rng.random())
                out.append(
                    {
                        "borrower_id": borrower,
                        "loan_no": loan,
                        "instalment_no": number,
                        "product": product,
                        "opened_at": opened,
                        "due_at": due,
                        "paid_at": None if unpaid else paid_at,
                        "due_cents": due_cents,
                        "paid_cents": 0 if unpaid else paid,
                        "apr": apr,
                        "bureau_score": None if thin_file else score,
                        "broker_id": broker,
                        "region": region,
                        "debit_account": account,
                    }
                )
    return out


TABLES = {
    "card_auths": (
        {
            "card_id": "int",
            "auth_no": "int",
            "authorised_at": "timestamp",
            "merchant_id": "int",
            "mcc": "int",
            "descriptor": "str",
            "amount": "float",
            "country": "str?",
            "entry_mode": "str",
            "device_id": "str?",
            "approved": "bool",
            "decline_reason": "str?",
            "charged_back": "bool",
        },
        ["card_id", "auth_no"],
        card_auths,
    ),
    "wallet_transfers": (
        {
            "wallet_id": "int",
            "transfer_no": "int",
            "sent_at": "timestamp",
            "to_wallet_id": "int?",
            "amount_cents": "int",
            "channel": "str",
            "status": "str",
            "memo": "str?",
            "sender_verified": "bool",
        },
        ["wallet_id", "transfer_no"],
        wallet_transfers,
    ),
    "instalments": (
        {
            "borrower_id": "int",
            "loan_no": "int",
            "instalment_no": "int",
            "product": "str",
            "opened_at": "timestamp",
            "due_at": "timestamp",
            "paid_at": "timestamp?",
            "due_cents": "int",
            "paid_cents": "int",
            "apr": "float",
            "bureau_score": "int?",
            "broker_id": "int?",
            "region": "str",
            "debit_account": "str",
        },
        ["borrower_id", "loan_no", "instalment_no"],
        instalments,
    ),
}
