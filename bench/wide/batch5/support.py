"""What the support desk asks while a customer or a merchant waits."""

from collections import Counter, defaultdict, deque, namedtuple
from dataclasses import dataclass
from datetime import datetime, timedelta
from decimal import Decimal

Line = namedtuple("Line", "when text amount currency status")

EXPLANATIONS = {
    "insufficient_funds": "Not enough money in the account",
    "expired_card": "The card has expired",
    "wrong_pin": "The PIN was wrong",
    "limit_exceeded": "Over the card's limit",
}


def recent_activity(payments, account, n):
    """The first screen of a ticket: newest first."""
    last = deque(maxlen=n)
    for p in payments:
        if p.account == account:
            last.append(Line(p.ts, p.descriptor, p.amount, p.currency, p.status))
    return list(reversed(last))


def why_was_i_declined(payments, account, since):
    out = []
    for p in payments:
        if p.account != account:
            continue
        if p.status == "declined" and p.ts >= since:
            reason = EXPLANATIONS.get(p.decline_reason, "Please contact the bank")
            out.append(f"{p.ts:%d %b %H:%M} card ..{p.card[-4:]} {p.amount} {p.currency}: {reason}")
    return out


@dataclass
class CardInfo:
    first_used: datetime
    last_used: datetime
    uses: int = 0
    declines: int = 0
    last_country: str = ""


def wallet_overview(payments, account):
    cards = {}
    for txn in payments:
        if txn.account == account:
            if txn.card not in cards:
                cards[txn.card] = CardInfo(txn.ts, txn.ts)
            info = cards[txn.card]
            info.last_used = txn.ts
            info.last_country = txn.country
            info.uses += 1
            if txn.status == "declined":
                info.declines += 1
    return cards


def find_unrecognised_charge(payments, account, about_usd, tolerance):
    """The customer only remembers roughly how much it was."""
    mine = [p for p in payments if p.account == account and p.kind == "purchase"]
    close = [p for p in mine if abs(p.amount_usd - about_usd) <= about_usd * tolerance]
    close.sort(key=lambda p: (abs(p.amount_usd - about_usd), p.txn_id))
    return [(p.txn_id, p.ts.date(), p.descriptor.title(), p.amount_usd) for p in close[:5]]


def where_is_my_refund(payments, accounts):
    # for today's queue of tickets: what was bought and refunded at each shop that refunded
    bought = defaultdict(Decimal)
    refunded = defaultdict(Decimal)
    latest = {}
    for p in payments:
        if p.account in accounts and p.status == "approved":
            key = (p.account, p.merchant, p.currency)
            if p.kind == "purchase":
                bought[key] += p.amount
            elif p.kind == "refund":
                refunded[key] += p.amount
                latest[key] = p.ts
    return {key: (bought[key], total, latest[key]) for key, total in refunded.items()}


def who_paid_me(payments, account, since):
    incoming = [
        (t.ts, t.txn_id, t.account, t.amount_usd, t.memo or "(no note)")
        for t in payments
        if t.counterparty == account and t.status == "approved" and t.ts >= since
    ]
    return sorted(incoming, reverse=True)[:50]


def merchant_day_by_day(payments, merchant, start, end):
    days = {}
    for row in payments:
        if row.merchant == merchant and start <= row.ts < end:
            day = row.ts.strftime("%Y-%m-%d")
            if day not in days:
                days[day] = {"sales": 0, "usd": 0.0, "declined": 0}
            if row.status == "declined":
                days[day]["declined"] += 1
            elif row.status == "approved" and row.kind == "purchase":
                days[day]["sales"] += 1
                days[day]["usd"] += row.amount_usd
    return days


def security_questions(payments, account):
    """Facts with which to check a caller's identity."""
    history = [p for p in payments if p.account == account and p.status == "approved"]
    if not history:
        return None
    shops = Counter(p.merchant for p in history if p.merchant)
    favourite = min(shops, key=lambda m: (-shops[m], m)) if shops else None
    return {
        "home": history[0].home_country,
        "last_amount": history[-1].amount,
        "last_day": history[-1].ts.date(),
        "favourite_shop": favourite,
        "cards": len({p.card for p in history}),
    }


def charged_again_soon(payments, accounts, minutes):
    wanted = set(accounts)
    previous = {}
    pairs = []
    for p in payments:
        if p.account not in wanted or p.kind != "purchase" or p.status == "declined":
            continue
        before = previous.get((p.account, p.card))
        if before is not None and p.ts - before.ts <= timedelta(minutes=minutes):
            pairs.append((p.account, before.txn_id, p.txn_id, before.merchant == p.merchant))
        previous[p.account, p.card] = p
    return pairs


def search_statement_text(payments, text, start, end):
    """The caller has no account number to hand, only the words on a receipt."""
    needle = text.lower()
    hits = []
    for p in payments:
        if start <= p.ts < end and needle in p.descriptor.lower():
            hits.append((p.ts, p.txn_id, p.account, p.descriptor))
    hits.sort()
    return len(hits), hits[:25]


def senders_to_notify(payments, account, start, end):
    failed = Counter()
    succeeded = set()
    for p in payments:
        if p.counterparty == account and start <= p.ts < end:
            if p.status == "approved":
                succeeded.add(p.account)
            else:
                failed[p.account] += 1
    stuck = [(sender, n) for sender, n in failed.items() if sender not in succeeded]
    stuck.sort(key=lambda x: (-x[1], x[0]))
    return stuck[:200]
