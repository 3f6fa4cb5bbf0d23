"""Synthetic business-to-business invoices, e-wallet payments and remittances."""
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
    "Dinner",
    "thanks!",
    "tickets #gig",
    "USDT swap",
    "loan back",
    "#rent June",
]
FIRST = ["Maria", "Jose", "Amina", "Mohammed", "Grace", "Raj", "Ana", "Chidi", "Li", "Fatima"]
LAST = ["Santos", "Khan", "Okafor", "Garcia", "Patel", "Reyes", "Al-Hassan", "Mwangi", "Nguyen"]


def entities(size, rng, first, mu):
    """Return [(entity id, row count)] using up size rows."""
    out = []
    while size > 0:
        count = min(size, 800, 1 + int(rng.lognormvariate(mu, 1.0)))
        out.append((first, count))
        first += rng.randint(1, 3)
        size -= count
    return out


def popular(rng, items):
    """Pick an item, favouring the early ones."""
    return items[int(rng.random() ** 2.5 * len(items))]


def invoice_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    firms = entities(size, rng, 1000, 2.9)
    ids = [firm for firm, _ in firms]
    out = []
    for supplier, count in firms:
        when = START + timedelta(seconds=rng.randrange(60 * 86400))
        buyers = [
            popular(rng, ids) if rand() < 0.6 else rng.choice(ids) for _ in range(rng.randint(2, 8))
        ]
        buyers = [b for b in buyers if b != supplier] or [999]
        category = rng.choices(
            ["materials", "logistics", "it", "consulting", "facilities"], [7, 4, 4, 3, 2]
        )[0]
        account = "GB%08d" % (rng.randrange(40) if rand() < 0.06 else rng.randrange(10**8))
        unit = rng.randrange(60) if rand() < 0.1 else 100 + supplier
        address = (
            rng.choice(["%d Mill Road", "%d MILL RD", "%d Mill Rd.", "%d  High Street"]) % unit
        )
        number = rng.randrange(1, 5000)
        cents = buyer = None
        for _ in range(count):
            number += 1 if rand() < 0.95 else rng.randint(2, 30)
            when += timedelta(seconds=1 + int(rng.expovariate(count / (330 * 86400))))
            if cents is None or rand() > 0.03:
                buyer = popular(rng, buyers)
                cents = (
                    2000 + int(rng.lognormvariate(12, 1.3))
                    if rand() < 0.93
                    else 50000 * rng.randint(1, 20)
                )
            if rand() < 0.01:
                account = "GB%08d" % rng.randrange(10**8)
            terms = rng.choice((14, 30, 30, 30, 60, 90))
            delay = max(1, terms - 8 + int(rng.expovariate(1 / (5 + buyer % 25))))
            out.append(
                {
                    "supplier_id": supplier,
                    "invoice_no": number,
                    "buyer_id": buyer,
                    "issued_at": when,
                    "terms_days": terms,
                    "paid_at": when + timedelta(delay) if rand() < 0.86 else None,
                    "net": cents * CENT,
                    "vat": cents * rng.choices((20, 5, 0, 17), (80, 7, 12, 1))[0] // 100 * CENT,
                    "category": category,
                    "po_ref": rng.choices(["PO-%06d", "po %d", "%d", "TBC/%d"], [80, 10, 7, 3])[0]
                    % rng.randrange(10**6)
                    if rand() < 0.85
                    else None,
                    "bank_account": account,
                    "address": address,
                    "financed": rand() < 0.18,
                    "risk": None if rand() < 0.05 else round(rand() ** 3, 4),
                }
            )
    return out


def payment_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    wallets = entities(size, rng, 20000, 2.7)
    ids = [wallet for wallet, _ in wallets]
    merchants = range(1, max(20, size // 60))
    out = []
    for wallet, count in wallets:
        when = START + timedelta(seconds=rng.randrange(120 * 86400))
        friends = [
            popular(rng, ids) if rand() < 0.4 else rng.choice(ids) for _ in range(rng.randint(1, 6))
        ]
        friends = [f for f in friends if f != wallet] or [19999]
        device = "dev-%x" % (rng.randrange(len(ids) // 20 + 1) if rand() < 0.12 else wallet * 977)
        kyc = rng.choices((0, 1, 2), (2, 5, 3))[0]
        balance = rng.randrange(30000)
        for _ in range(count):
            when += timedelta(
                seconds=1 + int(rng.expovariate(1 / (200 if rand() < 0.3 else 200000)))
            )
            kind = rng.choices(["merchant", "p2p", "topup", "cashout"], [48, 27, 18, 7])[0]
            cents = 50 + int(rng.lognormvariate(9 if kind == "topup" else 7.4, 1.1))
            if rand() < 0.015:
                device = "dev-%x" % rng.randrange(len(ids))
            approved = rand() < 0.96 and (kind == "topup" or cents <= balance)
            if approved:
                balance += cents if kind == "topup" else -cents
            out.append(
                {
                    "wallet_id": wallet,
                    "paid_at": when,
                    "kind": kind,
                    "peer_id": popular(rng, friends) if kind == "p2p" else None,
                    "merchant_id": popular(rng, merchants) if kind == "merchant" else None,
                    "amount_cents": cents,
                    "balance_cents": balance,
                    "cashback": (cents // 100 if approved and kind == "merchant" else 0) * CENT,
                    "approved": approved,
                    "kyc_level": kyc,
                    "device_id": device,
                    "ip": "10.%d.%d.%d" % (wallet % 7, int(rand() ** 3 * 120), wallet % 251)
                    if rand() < 0.93
                    else None,
                    "model_score": rand() ** (4 if approved else 1.5),
                    "note": rng.choice(NOTES) if kind == "p2p" else None,
                }
            )
    return out


def remittance_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    people = range(900000, 900000 + max(30, size // 6))
    agents = range(1, max(10, size // 250))
    countries = "IN IN IN PH PH MX MX NG PK KE SO".split()
    out = []
    for sender, count in entities(size, rng, 300, 2.6):
        when = START + timedelta(seconds=rng.randrange(90 * 86400))
        family = [
            popular(rng, people) if rand() < 0.3 else rng.choice(people)
            for _ in range(rng.randint(1, 5))
        ]
        origin = rng.choices(["GB", "US", "AE", "DE"], [4, 5, 2, 1])[0]
        usual_agent = popular(rng, agents)
        typical = rng.lognormvariate(5.3, 0.6)
        smurf = rand() < 0.05
        for number in range(1, count + 1):
            when += timedelta(
                seconds=60 + int(rng.expovariate(1 / (20000 if rand() < 0.2 else 700000)))
            )
            person = popular(rng, family)
            name = "%s %s" % (FIRST[person % 10], LAST[person % 9])
            amount = (
                900 + rand() * 99
                if smurf and rand() < 0.6
                else 5 + typical * rng.lognormvariate(0, 0.6)
            )
            payout = rng.choices(["cash", "bank", "mobile"], [4, 4, 3])[0]
            minutes = int(rng.lognormvariate({"cash": 6, "bank": 7, "mobile": 2}[payout], 1))
            out.append(
                {
                    "sender_id": sender,
                    "transfer_no": number,
                    "sent_at": when,
                    "beneficiary_id": person,
                    "beneficiary_name": rng.choices([name, name.upper(), "Mr. " + name], [8, 1, 1])[
                        0
                    ],
                    "agent_id": usual_agent if rand() < 0.8 else popular(rng, agents),
                    "origin": origin,
                    "destination": countries[person % 11],
                    "amount": round(amount, 2),
                    "fee": (199 + int(amount * (2 if payout == "cash" else 0.8))) * CENT,
                    "margin_bps": 30 + person % 11 * 15 + rng.randrange(80),
                    "payout": payout,
                    "collected_at": when + timedelta(minutes=minutes) if rand() < 0.96 else None,
                    "purpose": rng.choice(
                        [
                            None,
                            "family support",
                            "Family Support ",
                            "school fees",
                            "medical",
                            "gift",
                        ]
                    ),
                    "flagged": rand() < (0.08 if smurf else 0.003),
                }
            )
    return out


TABLES = {
    "invoices": (
        {
            "supplier_id": "int",
            "invoice_no": "int",
            "buyer_id": "int",
            "issued_at": "timestamp",
            "terms_days": "int",
            "paid_at": "timestamp?",
            "net": "decimal",
            "vat": "decimal",
            "category": "str",
            "po_ref": "str?",
            "bank_account": "str",
            "address": "str",
            "financed": "bool",
            "risk": "float?",
        },
        ("supplier_id", "invoice_no"),
        invoice_rows,
    ),
    "wallet_payments": (
        {
            "wallet_id": "int",
            "paid_at": "timestamp",
            "kind": "str",
            "peer_id": "int?",
            "merchant_id": "int?",
            "amount_cents": "int",
            "balance_cents": "int",
            "cashback": "decimal",
            "approved": "bool",
            "kyc_level": "int",
            "device_id": "str",
            "ip": "str?",
            "model_score": "float",
            "note": "str?",
        },
        ("wallet_id", "paid_at"),
        payment_rows,
    ),
    "remittances": (
        {
            "sender_id": "int",
            "transfer_no": "int",
            "sent_at": "timestamp",
            "beneficiary_id": "int",
            "beneficiary_name": "str",
            "agent_id": "int",
            "origin": "str",
            "destination": "str",
            "amount": "float",
            "fee": "decimal",
            "margin_bps": "int",
            "payout": "str",
            "collected_at": "timestamp?",
            "purpose": "str?",
            "flagged": "bool",
        },
        ("sender_id", "transfer_no"),
        remittance_rows,
    ),
}
