"""Risk by device, address and merchant."""

from collections import Counter, defaultdict

from wide.batch7.frames import distinct_by, top_items
from wide.batch7.predicates import is_declined, is_sale
from wide.batch7.stats import Rate
from wide.batch7.util import subnet


def shared_devices(payments, since, min_accounts):
    users = distinct_by((p for p in payments if p.ts >= since), "device", "account")
    return top_items({d: len(a) for d, a in users.items() if len(a) >= min_accounts}, 25)


def noisy_subnets(payments, since):
    seen = Counter()
    bad = Counter()
    for p in payments:
        if p.ip and p.ts >= since:
            net = subnet(p.ip)
            seen[net] += 1
            if is_declined(p):
                bad[net] += 1
    return [(net + ".0/24", n, seen[net]) for net, n in top_items(bad, 20)]


def common_point_of_purchase(payments, since, min_cards):
    """Where were the cards that are now seeing fraud used before? Ranks merchants by share."""
    hit = {p.card for p in payments if p.is_fraud and p.ts >= since}
    cards_at = distinct_by((p for p in payments if p.ts < since and is_sale(p)), "merchant", "card")
    share = {}
    for merchant, cards in cards_at.items():
        n = len(cards & hit)
        if n >= min_cards:
            share[merchant] = n / len(cards)
    return [(m, len(cards_at[m]), s) for m, s in top_items(share, 15)]


def merchants_above_peers(payments, since, min_sales):
    """Merchants with the most frauds beyond what their category's rate would give."""
    by_mcc = defaultdict(Rate)
    by_merchant = defaultdict(Rate)
    for p in payments:
        if is_sale(p) and p.ts >= since:
            by_mcc[p.mcc].observe(p.is_fraud)
            by_merchant[p.merchant, p.mcc].observe(p.is_fraud)
    excess = {
        merchant: r.hits - r.total * by_mcc[mcc].value
        for (merchant, mcc), r in by_merchant.items()
        if r.total >= min_sales
    }
    return top_items(excess, 20)


def device_neighbours(payments, account):
    """Who else has used this account's devices?"""
    devices = {p.device for p in payments if p.account == account} - {None}
    others = Counter(p.account for p in payments if p.device in devices and p.account != account)
    return top_items(others, 30)
