"""Chargebacks, disputes and the support desk."""
import re
from collections import Counter, defaultdict, deque, namedtuple
from dataclasses import dataclass
from datetime import timedelta
from decimal import Decimal

Line = namedtuple("Line", "ts txn_id descriptor amount status")


def latest_activity(payments, account, n):
    lines = deque(maxlen=n)
    for p in payments:
        if p.account == account:
            lines.append(Line(p.ts, p.txn_id, p.descriptor, p.amount, p.status))
    return list(reversed(lines))


def compelling_evidence(payments, account, disputed_at):
    """Merchants with two undisputed purchases well before the dispute."""
    history = defaultdict(list)
    for p in payments:
        if p.account != account or p.kind != "purchase":
            continue
        if p.status == "approved" and not p.is_fraud and disputed_at - p.ts >= timedelta(days=30):
            history[p.merchant].append(p)
    found = [
        (m, len(ps), ps[0].ts, len({p.device for p in ps if p.device}))
        for m, ps in history.items()
        if len(ps) >= 2
    ]
    return sorted(found, key=lambda row: (-row[1], row[0]))[:20]


def double_charges(payments, since, minutes):
    suspects = Counter()
    prev = None
    for p in payments:
        if p.kind != "purchase" or p.status != "approved" or p.ts < since:
            continue
        if (
            prev
            and prev.account == p.account
            and prev.merchant == p.merchant
            and (p.ts - prev.ts).total_seconds() <= minutes * 60
        ):
            suspects[p.merchant] += 1
        prev = p
    return sorted(suspects.items(), key=lambda kv: (-kv[1], kv[0]))[:25]


@dataclass
class MerchantRatio:
    merchant: str
    sales: int = 0
    reversals: int = 0

    @property
    def ratio(self):
        return self.reversals / self.sales


def reversal_programme(payments, start, end, min_sales):
    book = {}
    for p in payments:
        if p.kind == "purchase" and start <= p.ts < end and p.status != "declined":
            if p.merchant not in book:
                book[p.merchant] = MerchantRatio(p.merchant)
            entry = book[p.merchant]
            entry.sales += 1
            if p.status == "reversed":
                entry.reversals += 1
    eligible = [m for m in book.values() if m.sales >= min_sales]
    eligible.sort(key=lambda m: (-m.ratio, m.merchant))
    return eligible[:50]


def orphan_refunds(payments, since):
    bought = set()
    totals = defaultdict(lambda: [0, 0.0])
    for p in payments:
        if p.status != "approved":
            continue
        if p.kind == "purchase":
            bought.add((p.account, p.merchant))
        elif p.kind == "refund" and p.ts >= since and (p.account, p.merchant) not in bought:
            totals[p.mcc][0] += 1
            totals[p.mcc][1] += p.amount_usd
    return dict(totals)


def find_by_reference(payments, reference):
    hits = [
        (p.ts, p.txn_id, p.account, p.descriptor)
        for p in payments
        if p.descriptor.endswith(reference)
    ]
    return sorted(hits, reverse=True)[:30]


def cards_on_file(payments, account):
    cards = {}
    for p in payments:
        if p.account == account:
            c = cards.setdefault(p.card, {"first": p.ts, "last": p.ts, "uses": 0, "declines": 0})
            c["last"] = p.ts
            c["uses"] += 1
            c["declines"] += p.status == "declined"
    return cards


def why_was_i_declined(payments, customers, since):
    return Counter(
        (p.account, p.decline_reason)
        for p in payments
        if p.account in customers and p.decline_reason is not None and p.ts >= since
    )


def fraud_losses_by_facilitator(payments, start, end):
    prefix = re.compile(r"(SQ \*|PAYPAL \*|TST\* |SP )")
    losses = defaultdict(Decimal)
    for p in payments:
        if p.is_fraud and p.merchant and p.status == "approved" and start <= p.ts < end:
            m = prefix.match(p.descriptor)
            losses[m.group(1).strip("* ") if m else "direct", p.currency] += p.amount
    return dict(losses)


def common_point_of_purchase(payments, since):
    victims = {p.card for p in payments if p.is_fraud and p.ts >= since}
    visited = defaultdict(set)
    for p in payments:
        if p.card in victims and p.channel == "pos" and p.ts < since:
            visited[p.merchant].add(p.card)
    ranking = sorted(((m, len(cards)) for m, cards in visited.items()), key=lambda x: (-x[1], x[0]))
    return ranking[:20]
