"""Synthetic bank transfers, card authorisations and merchant payouts."""
import random
from datetime import datetime, timedelta, timezone
from decimal import Decimal

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
CENT = Decimal("0.01")
COUNTRIES = ["GB"] * 8 + ["DE", "FR", "US"] * 3 + ["ES", "NL", "AE", "TR", "NG", "PA", "CY"]
CURRENCIES = ["GBP", "GBP", "GBP", "EUR", "EUR", "USD"]
REFERENCES = [
    None,
    "rent",
    "Salary",
    "INV-%d",
    "inv %d",
    "loan repayment",
    "gift",
    "Invoice %d",
    "crypto top up",
    "URGENT payment",
    "order %d",
    "savings",
    " ",
    "casino deposit",
]


def entities(rng, size, first_id):
    entity = first_id
    while size:
        count = min(size, 900, 5 + int(rng.lognormvariate(4.2, 0.8)))
        yield entity, count
        size -= count
        entity += rng.randint(1, 3)


def transfers(size, seed):
    rng = random.Random(seed)
    rand, pick, out = rng.random, rng.choice, []
    for account, count in entities(rng, size, 1000):
        seconds, balance, currency = int(rand() * 864000), int(rand() * 5e6), pick(CURRENCIES)
        for _ in range(count):
            seconds += 1 + int(rand() * 3600 if rand() < 0.3 else rng.expovariate(count / 3e7))
            cents, roll = 1 + int(rng.lognormvariate(10, 1.5)), rand()
            if roll < 0.03:
                cents = 900000 + int(rand() * 99999)
            elif roll < 0.12:
                cents = pick([10000, 50000, 100000, 500000])
            incoming = rand() < 0.5
            status = "booked" if rand() < 0.94 else pick(["returned", "rejected", "held"])
            if status == "booked":
                balance += cents if incoming else -cents
            if rand() < 0.0005:
                balance += 250
            reference = pick(REFERENCES)
            if reference and "%" in reference:
                reference %= int(rand() * 99999)
            other = int(rand() * size / 50) if rand() < 0.4 else account + int(rand() * 9) - 1004
            out.append(
                dict(
                    account_id=account,
                    transfer_id=len(out) + 1,
                    booked_at=START + timedelta(0, seconds),
                    amount=cents * CENT,
                    currency=currency,
                    direction="in" if incoming else "out",
                    counterparty_id=1000 + other,
                    country=pick(COUNTRIES),
                    channel=pick(["app", "app", "web", "api", "branch"]),
                    status=status,
                    reference=reference,
                    balance_after=balance * CENT,
                    risk_score=None if rand() < 0.06 else round(rand() ** 3 * 100, 2),
                )
            )
    return out


def authorisations(size, seed):
    rng = random.Random(seed)
    rand, pick, out = rng.random, rng.choice, []
    for card, count in entities(rng, size, 50000):
        seconds, home, device = int(rand() * 864000), pick(COUNTRIES), rng.randbytes(8)
        cents = merchant = mcc = None
        for seq in range(1, count + 1):
            quick = seq > 1 and rand() < 0.25
            seconds += 1 + int(rand() * 180 if quick else rng.expovariate(count / 1.5e7))
            if not quick or rand() > 0.05:
                cents, merchant = 1 + int(rng.lognormvariate(7.6, 1.5)), int(rand() ** 2 * 400)
                mcc = (5411, 5812, 5541, 7995, 4511, 5732, 6011, 6051, 5999)[merchant % 9]
            score = rand() ** 4
            approved = rand() > 0.08 + score * 0.4
            mode = pick(["chip", "contactless", "contactless", "ecom", "ecom", "swipe"])
            out.append(
                dict(
                    card_id=card,
                    seq=seq,
                    at=START + timedelta(0, seconds),
                    merchant_id=merchant,
                    mcc=mcc,
                    amount_cents=cents,
                    country=home if rand() < 0.9 else pick(COUNTRIES),
                    entry_mode=mode,
                    approved=approved,
                    decline_code=None if approved else pick(["05", "51", "51", "54", "59", "91"]),
                    three_ds=mode == "ecom" and rand() < 0.6,
                    fraud_score=score,
                    is_fraud=rand() < 0.002 + 0.12 * score**2,
                    latency_ms=int(rng.lognormvariate(5, 0.7)),
                    device=None
                    if mode != "ecom"
                    else device
                    if rand() < 0.97
                    else int(rand() * 300).to_bytes(8, "big"),
                )
            )
    return out


def payouts(size, seed):
    rng = random.Random(seed)
    rand, pick, out = rng.random, rng.choice, []
    for merchant, count in entities(rng, size, 1):
        plan, bps = pick([("starter", 290), ("starter", 290), ("growth", 220), ("scale", 150)])
        currency, bank, scale = pick(CURRENCIES), rng.randbytes(8), 10.5 + rand() * 3
        seconds = number = 0
        for _ in range(count):
            number += 1 if rand() < 0.998 else 2
            seconds += int((0.5 + rand()) * 2.4e7 / count)
            created = START + timedelta(0, seconds)
            gross = 100 + int(rng.lognormvariate(scale, 0.7))
            fees = (gross * bps + 5000) // 10000 + (int(rand() * 600) - 200) * (rand() < 0.01)
            refunds = int(gross * rand() ** 4 * 0.3)
            chargebacks = int(gross * rand() * 0.15) if rand() < 0.08 else 0
            status = "paid" if rand() < 0.92 else pick(["failed", "pending", "on_hold"])
            if rand() < 0.01:
                bank = rng.randbytes(8)
            settled = created + timedelta(0, int(rng.expovariate(1e-5)))
            net = gross - fees - refunds - chargebacks - (150 if rand() < 0.003 else 0)
            out.append(
                dict(
                    merchant_id=merchant,
                    payout_no=number,
                    created_at=created,
                    settled_at=settled if status == "paid" else None,
                    gross=gross * CENT,
                    fees=fees * CENT,
                    refunds=refunds * CENT,
                    chargebacks=chargebacks * CENT,
                    net=net * CENT,
                    currency=currency,
                    plan=plan,
                    status=status,
                    bank_hash=bank,
                    rail=pick(["instant", "batch", "batch", "swift"]),
                    sales_count=1 + gross // 4200,
                )
            )
    return out


TABLES = {
    "transfers": (
        dict(
            account_id="int",
            transfer_id="int",
            booked_at="timestamp",
            amount="decimal",
            currency="str",
            direction="str",
            counterparty_id="int",
            country="str",
            channel="str",
            status="str",
            reference="str?",
            balance_after="decimal",
            risk_score="float?",
        ),
        ("account_id", "transfer_id"),
        transfers,
    ),
    "authorisations": (
        dict(
            card_id="int",
            seq="int",
            at="timestamp",
            merchant_id="int",
            mcc="int",
            amount_cents="int",
            country="str",
            entry_mode="str",
            approved="bool",
            decline_code="str?",
            three_ds="bool",
            fraud_score="float",
            is_fraud="bool",
            latency_ms="int",
            device="bytes?",
        ),
        ("card_id", "seq"),
        authorisations,
    ),
    "payouts": (
        dict(
            merchant_id="int",
            payout_no="int",
            created_at="timestamp",
            settled_at="timestamp?",
            gross="decimal",
            fees="decimal",
            refunds="decimal",
            chargebacks="decimal",
            net="decimal",
            currency="str",
            plan="str",
            status="str",
            bank_hash="bytes",
            rail="str",
            sales_count="int",
        ),
        ("merchant_id", "payout_no"),
        payouts,
    ),
}
