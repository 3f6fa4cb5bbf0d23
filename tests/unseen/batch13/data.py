"""Synthetic tables: brokerage fills, trade-finance invoices and online-banking session events."""

import random
from datetime import datetime, timedelta, timezone

EPOCH = datetime(2025, 1, 6, tzinfo=timezone.utc)  # a Monday
SECTORS = ["wholesale", "construction", "logistics", "food", "electronics", "textiles", "metals"]
GOODS = [
    "Pallets of mixed stock",
    "Freight and handling",
    "Steel sections",
    "Site labour",
    "Packaging materials",
    "Mobile handsets",
    "Consulting services",
    "Misc. goods",
    "Management fee",
]
AGENTS = [
    "BankApp/7.4.1 (iOS 17.5)",
    "BankApp/7.4.0 (Android 14)",
    "Mozilla/5.0 (Windows NT 10.0) Chrome/126.0",
    "Mozilla/5.0 (Macintosh) Safari/17.4",
    "BankApp/6.9.2 (Android 11)",
    "Mozilla/5.0 (X11; Linux) Firefox/115.0",
    "Mozilla/5.0 (Windows NT 6.1) Chrome/88.0",
]
BOTS = ["python-requests/2.31", "Mozilla/5.0 (X11; Linux) HeadlessChrome/120.0"]
CITIES = [
    ("GB", 51.51, -0.13),
    ("GB", 53.48, -2.24),
    ("IE", 53.35, -6.26),
    ("DE", 52.52, 13.4),
    ("ES", 40.42, -3.7),
    ("US", 40.71, -74.01),
    ("AE", 25.2, 55.27),
    ("SG", 1.35, 103.82),
]


def _activity(rng, size, scale, cap, whale_share):
    """Heavy-tailed rows per entity, adding up to size; one entity is far busier than the rest."""
    whale = int(size * whale_share)
    sizes, remaining = [], size - whale
    while remaining > 0:
        n = min(remaining, cap, 1 + int(scale * (rng.paretovariate(2.2) - 1)))
        sizes.append(n)
        remaining -= n
    if whale:
        sizes.insert(len(sizes) * 3 // 5, whale)
    return sizes


def _popular(rng, n, power=2.2):
    return int(n * rng.random() ** power)


def _ticker(index):
    code = index * 7919 + 40000
    return "".join(chr(65 + code // 26**place % 26) for place in range(4))


def fills(size, seed):
    rng = random.Random(f"fills/{seed}")
    symbols = [_ticker(i) for i in range(max(12, size // 250))]
    closes = []
    for _ in symbols:
        path = [rng.lognormvariate(3.7, 0.8)]
        for _ in range(39):
            path.append(path[-1] * rng.lognormvariate(0, 0.02))
        closes.append(path)
    result, trader = [], 5000
    for n in _activity(rng, size, 22, 400, 0.05):
        trader += rng.randint(1, 9)
        watchlist = [_popular(rng, len(symbols)) for _ in range(rng.randint(1, 5))]
        margin = rng.random() < 0.3
        trades = []
        while len(trades) < n:
            day = rng.randrange(40)
            second = int(rng.betavariate(0.6, 0.6) * 23399)
            s = rng.choice(watchlist) if rng.random() < 0.8 else _popular(rng, len(symbols))
            for _ in range(rng.choice([1, 1, 1, 2, 2, 4])):
                trades.append((day, second, s))
                second = min(23399, second + rng.randint(1, 240))
        for fill_no, (day, second, s) in enumerate(sorted(trades[:n]), 1):
            mid = closes[s][day] * rng.lognormvariate(0, 0.005)
            side = "buy" if rng.random() < 0.53 else "sell"
            slip = rng.gauss(0.0004, 0.001) * (1 if side == "buy" else -1)
            quantity = 1 + int(rng.lognormvariate(3.2, 1.3))
            if rng.random() < 0.45:
                quantity = 100 * (1 + _popular(rng, 10, 4))
            when = EPOCH + timedelta(days=day // 5 * 7 + day % 5, seconds=52200 + second)
            result.append(
                {
                    "trader_id": trader,
                    "fill_no": fill_no,
                    "executed_at": when,
                    "symbol": symbols[s],
                    "side": side,
                    "quantity": quantity,
                    "price": round(mid * (1 + slip), 2),
                    "arrival_mid": None if rng.random() < 0.06 else round(mid, 3),
                    "venue": ["XNAS", "XNYS", "BATS", "IEXG", "DARK"][_popular(rng, 5, 1.6)],
                    "on_margin": margin and rng.random() < 0.7,
                    "fee_cents": None if rng.random() < 0.03 else max(35, quantity // 2),
                }
            )
    return result


def invoices(size, seed):
    rng = random.Random(f"invoices/{seed}")
    sizes = _activity(rng, size, 8, 150, 0.03)
    if not sizes:
        return []
    firms = len(sizes)
    ids = [200000 + 2 * i for i in range(firms)]
    anchors = [firms * 3 // 5] + [rng.randrange(firms) for _ in range(max(2, firms // 50))]
    today = EPOCH + timedelta(days=330)
    result = []
    for i, n in enumerate(sizes):
        sector = SECTORS[_popular(rng, len(SECTORS), 1.5)]
        parent = None
        if i and rng.random() < 0.4:
            parent = ids[max(0, i - 1 - _popular(rng, 25))]
        buyers = []
        for _ in range(1 + min(n // 3, 200)):
            draw = rng.random()
            if n > 150 or draw > 0.93:
                buyer = rng.randrange(firms)
            elif draw < 0.7:
                buyer = min(firms - 1, i // 8 * 8 + rng.randrange(8))
            else:
                buyer = anchors[_popular(rng, len(anchors))]
            buyers.append(buyer if buyer != i else (i + 1) % firms)
        level = rng.gauss(12.6, 0.8)
        serial = rng.randrange(100, 9000)
        minutes = sorted(rng.randrange(300) * 1440 + rng.randint(420, 1140) for _ in range(n))
        for invoice_no, minute in enumerate(minutes, 1):
            issued = EPOCH + timedelta(minutes=minute)
            buyer = rng.choice(buyers)
            terms = rng.choice([14, 30, 30, 30, 45, 60, 90])
            delay = rng.expovariate(1 / (35 if buyer % 11 == 0 else 8)) - 6
            settled = issued + timedelta(days=terms, hours=int(delay * 24))
            unpaid = settled > today or rng.random() < (0.25 if buyer % 11 == 0 else 0.03)
            cents = int(rng.lognormvariate(level, 0.9)) + 1000
            if rng.random() < 0.08:
                cents = max(100000, cents // 100000 * 100000)
            serial += 1 if rng.random() < 0.94 else rng.randint(2, 40)
            order = f"PO-{buyer:05d}-{rng.randrange(1000):03d}" if rng.random() < 0.85 else None
            buyer_id = None if rng.random() < 0.05 else ids[buyer]
            if result and rng.random() < 0.01:
                copied = result[-rng.randint(1, min(len(result), 300))]
                if copied["buyer_id"] != ids[i]:
                    buyer_id, cents = copied["buyer_id"], copied["amount_cents"]
                    order = copied["purchase_order"]
            result.append(
                {
                    "supplier_id": ids[i],
                    "invoice_no": invoice_no,
                    "buyer_id": buyer_id,
                    "parent_id": parent,
                    "sector": sector,
                    "reference": f"{sector[:3].upper()}/{issued.year}/{serial:05d}",
                    "purchase_order": order,
                    "description": GOODS[_popular(rng, len(GOODS), 1.4)],
                    "issued_at": issued,
                    "terms_days": terms,
                    "settled_at": None if unpaid else settled,
                    "amount_cents": cents,
                    "financed": rng.random() < 0.55,
                }
            )
    return result


def session_events(size, seed):
    rng = random.Random(f"session_events/{seed}")
    waves = [rng.randrange(60 * 86400) for _ in range(12)]
    result, customer = [], 900000
    for n in _activity(rng, size, 18, 300, 0.035):
        customer += rng.randint(1, 5)
        home = CITIES[_popular(rng, 5)]
        home_ip = f"10.{rng.randrange(40)}.{rng.randrange(256)}.{rng.randrange(1, 255)}"
        agent = AGENTS[_popular(rng, len(AGENTS), 1.7)]
        events = []
        while len(events) < n:
            second = rng.randrange(60) * 86400 + int(rng.triangular(0, 86399, 62000))
            city, ip, ua = home, home_ip, agent
            device = f"fp{customer:x}{_popular(rng, 3, 3)}"
            if rng.random() < 0.04:
                wave = rng.randrange(len(waves))
                second = waves[wave] + rng.randrange(3600)
                city, ip = CITIES[3 + wave % 5], f"10.250.{wave}.{1 + _popular(rng, 3)}"
                ua = rng.choice(BOTS + AGENTS[-1:])
                device = f"fpx{rng.randrange(max(3, size // 200)):05d}"
                steps = [("login", False)] * rng.randint(1, 6)
                if rng.random() < 0.35:
                    steps += [
                        (k, True) for k in ("password_reset", "login", "add_payee", "payment")
                    ]
            else:
                if rng.random() < 0.3:
                    pool = _popular(rng, max(10, size // 25), 1.6)
                    ip = f"10.{100 + pool // 62500 % 100}.{pool // 250 % 250}.{1 + pool % 250}"
                if rng.random() < 0.05:
                    city = rng.choice(CITIES)
                steps = [("login", False)] * (rng.random() < 0.12) + [("login", True)]
                kinds = ["view", "payment", "add_payee", "change_phone", "password_reset"]
                for kind in rng.choices(kinds, [66, 25, 5, 2, 2], k=rng.randint(0, 4)):
                    steps.append((kind, rng.random() < 0.97))
                steps += [("logout", True)] * (rng.random() < 0.4)
            for kind, ok in steps:
                second += 2 + int(rng.expovariate(1 / 45))
                events.append((second, kind, ok, city, ip, ua, device))
        for event_no, event in enumerate(sorted(events[:n]), 1):
            second, kind, ok, city, ip, ua, device = event
            located = rng.random() > 0.04
            amount = round(rng.lognormvariate(6.6 if device.startswith("fpx") else 4.2, 1.1), 2)
            result.append(
                {
                    "customer_id": customer,
                    "event_no": event_no,
                    "occurred_at": EPOCH + timedelta(seconds=second),
                    "kind": kind,
                    "success": ok,
                    "ip": ip,
                    "fingerprint": device if rng.random() > 0.05 else None,
                    "user_agent": ua,
                    "country": city[0] if located else None,
                    "lat": round(city[1] + rng.gauss(0, 0.05), 3) if located else None,
                    "lon": round(city[2] + rng.gauss(0, 0.05), 3) if located else None,
                    "amount": amount if kind == "payment" else None,
                }
            )
    return result


TABLES = {
    "fills": (
        {
            "trader_id": "int",
            "fill_no": "int",
            "executed_at": "timestamp",
            "symbol": "str",
            "side": "str",
            "quantity": "int",
            "price": "float",
            "arrival_mid": "float?",
            "venue": "str",
            "on_margin": "bool",
            "fee_cents": "int?",
        },
        ["trader_id", "fill_no"],
        fills,
    ),
    "invoices": (
        {
            "supplier_id": "int",
            "invoice_no": "int",
            "buyer_id": "int?",
            "parent_id": "int?",
            "sector": "str",
            "reference": "str",
            "purchase_order": "str?",
            "description": "str",
            "issued_at": "timestamp",
            "terms_days": "int",
            "settled_at": "timestamp?",
            "amount_cents": "int",
            "financed": "bool",
        },
        ["supplier_id", "invoice_no"],
        invoices,
    ),
    "session_events": (
        {
            "customer_id": "int",
            "event_no": "int",
            "occurred_at": "timestamp",
            "kind": "str",
            "success": "bool",
            "ip": "str",
            "fingerprint": "str?",
            "user_agent": "str",
            "country": "str?",
            "lat": "float?",
            "lon": "float?",
            "amount": "float?",
        },
        ["customer_id", "event_no"],
        session_events,
    ),
}
