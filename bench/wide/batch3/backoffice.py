"""Jobs of billing, tax, regulatory reporting and customer support."""

import bisect
import collections
import itertools
from dataclasses import dataclass
from decimal import ROUND_CEILING, ROUND_HALF_UP, Decimal
from typing import NamedTuple

CENT = Decimal("0.01")
VAT_PERCENT = {"GB": 20, "DE": 19, "FR": 20, "ES": 21, "RO": 21}
EEA = frozenset({"DE", "FR", "ES", "RO"})


@dataclass
class ReturnLine:
    volume: int = 0
    value: float = 0.0
    fraud_volume: int = 0
    fraud_value: float = 0.0


class Reversal(NamedTuple):
    txn_id: int
    day: str
    card: str
    amount: str
    payee: str


def graduated_charge(count: int, tiers: list) -> Decimal:
    cents = 0
    for size, price in tiers:
        used = min(count, size)
        cents += used * price
        count -= used
    return (cents + count) * CENT  # A cent each beyond the last tier.


def gateway_invoices(ledger, start, end, tiers, minimum_cents):
    """Merchants pay for each authorisation, on a graduated scale with a monthly minimum."""
    usage = collections.Counter(
        entry.merchant for entry in ledger if entry.merchant is not None and start <= entry.ts < end
    )
    invoices = [
        (merchant, count, max(graduated_charge(count, tiers), minimum_cents * CENT))
        for merchant, count in usage.items()
    ]
    invoices.sort(key=lambda invoice: (-invoice[2], invoice[0]))
    return invoices[:1000]


def vat_on_fees(ledger, start, end):
    """VAT is rounded line by line, as on the customer's statement."""
    net = collections.defaultdict(Decimal)
    vat = collections.defaultdict(Decimal)
    for entry in ledger:
        if entry.fee is None or entry.home_country not in VAT_PERCENT:
            continue
        if start <= entry.ts < end:
            tax = entry.fee * VAT_PERCENT[entry.home_country] / 100
            net[entry.home_country] += entry.fee
            vat[entry.home_country] += tax.quantize(CENT, rounding=ROUND_HALF_UP)
    return {country: (net[country], vat[country]) for country in sorted(net)}


def geography(entry) -> str:
    if entry.country == entry.home_country:
        return "domestic"
    elif entry.country in EEA:
        return "within EEA"
    else:
        return "outside EEA"


def regulatory_fraud_return(ledger, start, end):
    lines = {}
    for entry in ledger:
        if entry.home_country in EEA and entry.status == "approved" and start <= entry.ts < end:
            key = (entry.kind, "remote" if entry.device else "in person", geography(entry))
            if key not in lines:
                lines[key] = ReturnLine()
            line = lines[key]
            line.volume += 1
            line.value += entry.amount_usd
            if entry.is_fraud:
                line.fraud_volume += 1
                line.fraud_value += entry.amount_usd
    return lines


def spare_change_savings(ledger, since, currency, unit):
    """What rounding every purchase up would have put into savings, by month."""
    pots = {}
    for entry in ledger:
        if entry.currency != currency or entry.ts < since:
            continue
        if (entry.kind, entry.status) == ("purchase", "approved"):
            rounded = (entry.amount / unit).to_integral_value(ROUND_CEILING) * unit
            pots[entry.ts.month] = pots.get(entry.ts.month, 0) + rounded - entry.amount
    return pots


def atm_allowance_overruns(ledger, free_withdrawals, charge_cents):
    used = collections.Counter()
    for entry in ledger:
        if entry.kind == "withdrawal" and entry.status == "approved":
            used[(entry.account, entry.ts.month)] += 1

    summary = {}
    for (_account, month), count in used.items():
        extra = count - free_withdrawals
        if extra > 0:
            customers, income = summary.get(month, (0, Decimal(0)))
            summary[month] = (customers + 1, income + extra * charge_cents * CENT)
    return summary


def reversals_for_reconciliation(ledger, start, end, min_usd):
    matching = (
        Reversal(
            txn_id=e.txn_id,
            day=e.ts.strftime("%d/%m/%Y"),
            card="****" + e.card[-4:],
            amount=f"{e.amount:.2f} {e.currency}",
            payee=e.merchant or e.descriptor.upper(),
        )
        for e in ledger
        if e.status == "reversed" and start <= e.ts < end and e.amount_usd >= min_usd
    )
    return list(itertools.islice(matching, 5000))


def dormancy_ageing(ledger, as_of, edges):
    """Accounts by the days since they last did anything themselves."""
    buckets = [0] * (len(edges) + 1)
    for _account, entries in itertools.groupby(ledger, lambda entry: entry.account):
        dates = [e.ts for e in entries if e.ts < as_of and e.kind != "refund"]
        if dates:
            buckets[bisect.bisect_right(edges, (as_of - dates[-1]).days)] += 1
    return buckets


def reportable_payees(ledger, since, min_payments, min_usd):
    """Recipients of US transfers who pass both thresholds for a tax form."""
    received = collections.defaultdict(list)
    for entry in ledger:
        if entry.kind == "transfer" and entry.status == "approved":
            if entry.currency == "USD" and entry.ts >= since:
                received[entry.counterparty].append(entry.amount)
    forms = [
        {"payee": payee, "payments": len(amounts), "gross": sum(amounts)}
        for payee, amounts in received.items()
        if len(amounts) >= min_payments and sum(amounts) >= min_usd
    ]
    return sorted(forms, key=lambda form: (-form["gross"], form["payee"]))[:2000]


def merchant_portal_page(ledger, merchant, before, statuses, page, per_page=50):
    found = [e for e in ledger if e.merchant == merchant and e.ts < before and e.status in statuses]
    found.sort(key=lambda e: (e.ts, e.txn_id), reverse=True)
    return [
        (e.txn_id, e.ts, e.amount, e.currency, e.decline_reason or e.status, e.descriptor)
        for e in found[page * per_page : (page + 1) * per_page]
    ]


def promotion_burn_down(ledger, since, min_usd, reward, budget):
    """One reward for each customer, first come first served: how long would the budget last?"""
    qualified = {}
    for e in ledger:
        if e.channel == "app" and e.kind == "purchase" and e.ts >= since:
            if e.amount_usd >= min_usd:
                qualified.setdefault(e.account, e.ts)
    paid_out = collections.Counter()
    for when in sorted(qualified.values()):
        if budget < reward:
            break
        budget -= reward
        paid_out[str(when.date())] += reward
    return dict(paid_out)
