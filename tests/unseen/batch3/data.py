"""Synthetic loan repayments, wire transfers and FX trades."""
import random
from datetime import datetime, timedelta, timezone
from decimal import Decimal

START = datetime(2023, 1, 1, tzinfo=timezone.utc)
CENT = Decimal("0.01")
GRADE_PD = {"A": 0.005, "B": 0.015, "C": 0.04, "D": 0.09, "E": 0.2}
COUNTRIES = ["GB"] * 9 + ["US"] * 6 + ["DE"] * 4 + "FR NL SG AE CH TR PA KY MM".split()
MEMOS = [
    None,
    None,
    "",
    "salary",
    "Rent ",
    "INV-",
    "inv ",
    "Invoice #",
    "gift",
    "loan repayment",
    "Consulting fee",
    "crypto purchase",
    "URGENT refund",
    "goods",
    "supplier payment",
]
MIDS = {"EURUSD": 1.09, "GBPUSD": 1.27, "USDJPY": 146.0, "USDCHF": 0.89, "EURGBP": 0.86}


def entities(size, rng, first):
    """Yield (entity id, row count) until size rows are used up."""
    while size > 0:
        count = min(size, 600, 8 + int(rng.lognormvariate(4.15, 0.75)))
        yield first, count
        first += rng.randint(1, 5)
        size -= count


def repayment_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    out = []
    for borrower, count in entities(size, rng, 1000):
        product = rng.choice(["merchant_advance", "term_loan", "equipment", "credit_line"])
        region = rng.choice(["north", "south", "east", "west", "central"])
        risk = rng.randrange(5)
        cents = rng.randint(4000, 90000)
        balance = cents * count / 100
        collateral = round(balance * (0.5 + rand()), 2) if rand() < 0.55 else None
        due = START + timedelta(days=rng.randrange(365))
        autopay = rand() < 0.6
        late = 0
        for number in range(1, count + 1):
            if rand() < 0.03:
                risk = max(0, min(4, risk + rng.choice((-1, 1))))
            grade = "ABCDE"[risk]
            if rand() < (0.8 if late else GRADE_PD[grade] + 0.02):
                late += 1 + int(rand() * 14)
            else:
                late = 0
            paid = cents
            if late and rand() < 0.5:
                paid = 0 if rand() < 0.6 else int(cents * rand())
            balance = round(max(0.0, balance - paid / 100), 2)
            out.append(
                {
                    "borrower_id": borrower,
                    "instalment_no": number,
                    "due_at": due,
                    "paid_at": due + timedelta(late) if paid else None,
                    "product": product,
                    "region": region,
                    "grade": grade,
                    "amount_due": cents * CENT,
                    "amount_paid": paid * CENT,
                    "balance": balance,
                    "apr": (60 + 35 * risk + borrower % 20) / 1000,
                    "pd": GRADE_PD[grade] * (0.6 + 0.8 * rand()),
                    "score": None if rand() < 0.06 else 720 - 65 * risk + int(rand() * 120),
                    "days_late": late,
                    "autopay": autopay,
                    "collateral": collateral,
                }
            )
            due += timedelta(7)
    return out


def wire_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    out = []
    for account, count in entities(size, rng, 50000):
        when = START + timedelta(seconds=rng.randrange(90 * 86400))
        payees = [50000 + rng.randrange(size // 8) for _ in range(rng.randint(3, 15))]
        device = rng.randrange(size // 20).to_bytes(6, "big")
        segment = rng.choice(["retail", "retail", "sme", "corporate", "msb"])
        structurer = rand() < 0.15
        for _ in range(count):
            mean_gap = 1200 if rand() < 0.3 else 900000 if rand() < 0.1 else 120000
            when += timedelta(seconds=1 + int(rng.expovariate(1 / mean_gap)))
            channel = rng.choice(("web", "mobile", "api", "branch"))
            amount = round(1 + rng.lognormvariate(6.8, 1.5), 2)
            if structurer and rand() < 0.25:
                amount = round(9000 + rand() * 999, 2)
            elif rand() < 0.07:
                amount = 1000.0 * rng.randint(1, 25)
            memo = rng.choice(MEMOS)
            if memo and memo.lower().startswith("inv"):
                memo += str(rng.randrange(1000, 99999))
            out.append(
                {
                    "account_id": account,
                    "sent_at": when,
                    "wire_id": 7000000 + len(out),
                    "direction": "in" if rand() < 0.48 else "out",
                    "amount": amount,
                    "country": rng.choice(COUNTRIES),
                    "counterparty_id": rng.choice(payees),
                    "channel": channel,
                    "segment": segment,
                    "memo": memo,
                    "cash_funded": channel == "branch" and rand() < 0.7,
                    "fee": (150 + int(min(amount, 30000) * (0.1 if rand() < 0.97 else 0.04)))
                    * CENT,
                    "screening_score": None if rand() < 0.04 else rand() ** 4,
                    "device": device if channel in ("web", "mobile") else None,
                }
            )
    return out


def fx_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    pairs = list(MIDS)
    banks = ["BANK_%02d" % i for i in range(1, 13)]
    out = []
    for client, count in entities(size, rng, 200):
        when = START + timedelta(seconds=rng.randrange(120 * 86400))
        desk = rng.choice(["london", "new_york", "singapore"])
        usual = rng.sample(pairs, rng.randint(1, 4))
        for number in range(1, count + 1):
            when += timedelta(
                seconds=1 + int(rng.expovariate(1 / (300 if rand() < 0.2 else 150000)))
            )
            pair = rng.choice(usual)
            mid = MIDS[pair] * (0.98 + 0.04 * rand())
            sign = 1 if rand() < 0.5 else -1
            tenor = rng.choice((0, 1, 2, 2, 2, 2, 7, 30, 90, 180, 365))
            roll = rand()
            status = (
                "settled"
                if roll < 0.87
                else "open"
                if roll < 0.95
                else "failed"
                if roll < 0.975
                else "cancelled"
            )
            out.append(
                {
                    "client_id": client,
                    "trade_no": number,
                    "traded_at": when,
                    "pair": pair,
                    "side": "buy" if sign > 0 else "sell",
                    "notional": int(rng.lognormvariate(15, 1.3) + 10000) * CENT,
                    "rate": round(mid * (1 + sign * (rand() ** 3 * 0.006 - 0.0001)), 5),
                    "mid": round(mid, 5),
                    "tenor_days": tenor,
                    "desk": desk,
                    "bank": rng.choice(banks),
                    "status": status,
                    "hedged": rand() < 0.72,
                    "settled_at": when + timedelta(tenor, int(rand() ** 8 * 300000))
                    if status == "settled"
                    else None,
                }
            )
    return out


TABLES = {
    "repayments": (
        {
            "borrower_id": "int",
            "instalment_no": "int",
            "due_at": "timestamp",
            "paid_at": "timestamp?",
            "product": "str",
            "region": "str",
            "grade": "str",
            "amount_due": "decimal",
            "amount_paid": "decimal",
            "balance": "float",
            "apr": "float",
            "pd": "float",
            "score": "int?",
            "days_late": "int",
            "autopay": "bool",
            "collateral": "float?",
        },
        ("borrower_id", "instalment_no"),
        repayment_rows,
    ),
    "wires": (
        {
            "account_id": "int",
            "sent_at": "timestamp",
            "wire_id": "int",
            "direction": "str",
            "amount": "float",
            "country": "str",
            "counterparty_id": "int",
            "channel": "str",
            "segment": "str",
            "memo": "str?",
            "cash_funded": "bool",
            "fee": "decimal",
            "screening_score": "float?",
            "device": "bytes?",
        },
        ("account_id", "sent_at"),
        wire_rows,
    ),
    "fx_trades": (
        {
            "client_id": "int",
            "trade_no": "int",
            "traded_at": "timestamp",
            "pair": "str",
            "side": "str",
            "notional": "decimal",
            "rate": "float",
            "mid": "float",
            "tenor_days": "int",
            "desk": "str",
            "bank": "str",
            "status": "str",
            "hedged": "bool",
            "settled_at": "timestamp?",
        },
        ("client_id", "trade_no"),
        fx_rows,
    ),
}
