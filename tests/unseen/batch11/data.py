"""Synthetic token transfers, motor insurance claims and subscription charges."""
import random
from datetime import datetime, timedelta, timezone
from decimal import Decimal

START = datetime(2024, 1, 1, tzinfo=timezone.utc)
PLANS = {"lite": 499, "standard": 1299, "family": 1999, "business": 7900}
STORIES = [
    None,
    "Rear-ended at lights",
    "whiplash, no witness",
    "Hit while parked",
    "stolen overnight; keys lost",
    "Hail damage",
    "sudden braking, WHIPLASH",
]


def holders(size, rng, mean, hot):
    """Return (id, row count) pairs; the third holder has one row in every `hot`."""
    out, left = [], size
    while left:
        count = size // hot + 1 if len(out) == 2 else 1 + int(rng.expovariate(1 / mean))
        out.append((100 + len(out), min(count, left)))
        left -= out[-1][1]
    return out


def token_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    wallets = holders(size, rng, 9, 25)
    out = []
    for i, (wallet, count) in enumerate(wallets):
        when = START + timedelta(days=rng.randrange(100))
        tag = (
            "exchange"
            if i < 4
            else rng.choices((None, "mixer", "sanctioned", "otc"), (96, 1, 1, 2))[0]
        )
        for nonce in range(count):
            when += timedelta(seconds=1 + int(rand() ** 4 * 5e7 / (count + 3)))
            j = (
                i + rng.choice((-5, -2, -1, 1, 2, 3, 7))
                if rand() < 0.6
                else int(rand() ** 5 * len(wallets))
            )
            out.append(
                dict(
                    wallet_id=wallet,
                    nonce=nonce,
                    mined_at=when,
                    to_wallet=wallets[j % len(wallets)][0],
                    asset=rng.choice(("USDT", "USDT", "USDC", "ETH", "ETH", "WBTC")),
                    usd=round(
                        0.01 + (rand() if rand() < 0.08 else rng.lognormvariate(5.5, 1.8)), 2
                    ),
                    gas=int(rng.lognormvariate(3.2, 0.6)) + 1,
                    failed=rand() < 0.04,
                    tag=tag,
                    tx_hash=rng.randbytes(8),
                )
            )
    return out


def claim_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    policies = holders(size, rng, 3, 100)
    out = []
    for i, (policy, count) in enumerate(policies):
        when = began = START + timedelta(days=rng.randrange(365))
        region = rng.choice(("metro", "metro", "coast", "hills", "plains"))
        for number in range(1, count + 1):
            when += timedelta(seconds=1 + int(rand() * 5e7 / (count + 1)))
            peril = rng.choice(("collision", "collision", "injury", "glass", "theft", "weather"))
            other = None
            if peril in ("collision", "injury") and rand() < 0.6:
                other = policies[
                    (
                        i + rng.choice((-2, -1, 1, 2))
                        if rand() < 0.5
                        else rng.randrange(len(policies))
                    )
                    % len(policies)
                ][0]
            cents = 5000 + int(rng.lognormvariate(10 if peril == "glass" else 12.3, 1.1))
            out.append(
                dict(
                    policy_id=policy,
                    claim_no=number,
                    policy_start=began,
                    loss_at=when,
                    reported_at=when + timedelta(hours=int(rng.lognormvariate(3.8, 1.3))),
                    peril=peril,
                    region=region,
                    claimed=Decimal(cents).scaleb(-2),
                    paid=None
                    if rand() < 0.15
                    else Decimal(int(cents * min(1, rand() * 3))).scaleb(-2),
                    other_policy=other,
                    garage_id=int(rand() ** 3 * (size // 30 + 2)),
                    plate=f"V{size + i if rand() < 0.96 else rng.randrange(size // 20 + 1):07d}",
                    story=rng.choice(STORIES),
                    proven_fraud=rand() < 0.015,
                )
            )
    return out


def charge_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    out = []
    for customer, count in holders(size, rng, 12, 60):
        when = START + timedelta(days=rng.randrange(200))
        plan, card, failing = rng.choice(list(PLANS)), size + customer, False
        for number in range(count):
            when += timedelta(
                hours=2 if count > 150 else 72 if failing else 720, seconds=rng.randrange(900)
            )
            if rand() < 0.05:
                plan = rng.choice(list(PLANS))
            if rand() < (0.25 if failing else 0.03):
                card = int(rand() ** 2 * (size // 10))
            failing = rand() < (0.5 if failing else 0.08)
            out.append(
                dict(
                    customer_id=customer,
                    attempt_no=number,
                    charged_at=when,
                    plan=plan,
                    cents=PLANS[plan],
                    card=f"fp_{card:x}",
                    bin=400000 + card * card % 997,
                    gateway=rng.choice(("primary", "primary", "backup")),
                    error=rng.choice(("no_funds", "no_funds", "expired", "do_not_honor"))
                    if failing
                    else None,
                    chargeback=not failing and rand() < 0.008,
                )
            )
    return out


TABLES = {
    "token_transfers": (
        {
            "wallet_id": "int",
            "nonce": "int",
            "mined_at": "timestamp",
            "to_wallet": "int",
            "asset": "str",
            "usd": "float",
            "gas": "int",
            "failed": "bool",
            "tag": "str?",
            "tx_hash": "bytes",
        },
        ("wallet_id", "nonce"),
        token_rows,
    ),
    "claims": (
        {
            "policy_id": "int",
            "claim_no": "int",
            "policy_start": "timestamp",
            "loss_at": "timestamp",
            "reported_at": "timestamp",
            "peril": "str",
            "region": "str",
            "claimed": "decimal",
            "paid": "decimal?",
            "other_policy": "int?",
            "garage_id": "int",
            "plate": "str",
            "story": "str?",
            "proven_fraud": "bool",
        },
        ("policy_id", "claim_no"),
        claim_rows,
    ),
    "charges": (
        {
            "customer_id": "int",
            "attempt_no": "int",
            "charged_at": "timestamp",
            "plan": "str",
            "cents": "int",
            "card": "str",
            "bin": "int",
            "gateway": "str",
            "error": "str?",
            "chargeback": "bool",
        },
        ("customer_id", "attempt_no"),
        charge_rows,
    ),
}
