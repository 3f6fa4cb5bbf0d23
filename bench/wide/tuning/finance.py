"""Month-end and treasury reports. Money is Decimal wherever it has to reconcile."""

from collections import defaultdict
from dataclasses import dataclass
from datetime import timedelta
from decimal import ROUND_HALF_UP, Decimal
from itertools import accumulate

CENT = Decimal("0.01")
ZERO = Decimal("0")
SIGN = {"deposit": 1, "refund": 1, "purchase": -1, "withdrawal": -1, "transfer": -1}
POSTINGS = {
    "purchase": ("customer_funds", "merchant_payable"),
    "refund": ("merchant_payable", "customer_funds"),
    "withdrawal": ("customer_funds", "atm_settlement"),
    "deposit": ("atm_settlement", "customer_funds"),
    "transfer": ("customer_funds", "p2p_clearing"),
}


def fee_revenue(table, year, month):
    revenue = defaultdict(Decimal)
    for txn in table:
        if txn.fee is not None and txn.ts.year == year and txn.ts.month == month:
            revenue[txn.country, txn.channel] += txn.fee
    return {key: total.quantize(CENT, ROUND_HALF_UP) for key, total in sorted(revenue.items())}


def trial_balance(table, since, until):
    ledger = defaultdict(lambda: {"debit": ZERO, "credit": ZERO})
    for txn in table:
        if txn.status != "approved" or not since <= txn.ts < until:
            continue
        debit, credit = POSTINGS[txn.kind]
        ledger[debit, txn.currency]["debit"] += txn.amount
        ledger[credit, txn.currency]["credit"] += txn.amount
    return dict(ledger)


@dataclass
class Settlement:
    sales: Decimal = ZERO
    refunds: Decimal = ZERO
    items: int = 0

    @property
    def net(self):
        return self.sales - self.refunds


def merchant_settlement(table, currency, since, until):
    books = {}
    for txn in table:
        if txn.merchant is None or txn.currency != currency or txn.status != "approved":
            continue
        if since <= txn.ts < until:
            s = books.setdefault(txn.merchant, Settlement())
            s.items += 1
            if txn.kind == "refund":
                s.refunds += txn.amount
            else:
                s.sales += txn.amount
    ranked = sorted(books.items(), key=lambda kv: (-kv[1].net, kv[0]))
    return [(m, s.items, s.sales, s.refunds, s.net) for m, s in ranked[:2000]]


def repricing_impact(table, rates, default_rate, fixed):
    """What the proposed price list would have earned on dollar purchases, against actual fees."""
    actual = defaultdict(Decimal)
    proposed = defaultdict(Decimal)
    for txn in table:
        if txn.kind == "purchase" and txn.currency == "USD" and txn.fee is not None:
            fee = txn.amount * rates.get(txn.mcc, default_rate) + fixed
            proposed[txn.mcc] += fee.quantize(CENT, rounding=ROUND_HALF_UP)
            actual[txn.mcc] += txn.fee
    return [
        (mcc, actual[mcc], proposed[mcc], proposed[mcc] - actual[mcc]) for mcc in sorted(actual)
    ]


def fx_exposure(table, since, until):
    local, usd = {}, {}
    for txn in table:
        if since <= txn.ts < until and txn.status == "approved" and txn.currency != "USD":
            local[txn.currency] = local.get(txn.currency, 0) + txn.amount
            usd[txn.currency] = usd.get(txn.currency, 0) + txn.amount_usd
    return {c: (local[c], usd[c], float(local[c]) / usd[c]) for c in sorted(local)}


def liquidity_by_value_date(table, currency, cutoff_hour):
    def value_date(ts):
        day = ts.date()
        if ts.hour >= cutoff_hour:
            day += timedelta(days=1)
        while day.weekday() >= 5:
            day += timedelta(days=1)
        return day

    net = defaultdict(Decimal)
    for txn in table:
        if txn.currency == currency and txn.status == "approved" and txn.kind != "transfer":
            net[value_date(txn.ts)] += SIGN[txn.kind] * txn.amount
    days = sorted(net)
    return list(zip(days, (net[d] for d in days), accumulate(net[d] for d in days)))


def safeguarded_balances(table, as_of):
    # in whole cents, so that the totals tie out
    balance = defaultdict(int)
    for txn in table:
        if txn.status == "approved" and txn.ts < as_of:
            cents = round(txn.amount_usd * 100)
            balance[txn.account] += SIGN[txn.kind] * cents
            if txn.counterparty is not None:
                balance[txn.counterparty] += cents
    in_credit = [b for b in balance.values() if b > 0]
    overdrawn = [b for b in balance.values() if b < 0]
    return {
        "accounts_in_credit": len(in_credit),
        "owed_to_customers": sum(in_credit) / 100,
        "accounts_overdrawn": len(overdrawn),
        "owed_by_customers": -sum(overdrawn) / 100,
    }


def monthly_profit_and_loss(table, cost_per_auth, recovery_rate):
    lines = defaultdict(lambda: defaultdict(float))
    for txn in table:
        month = lines[f"{txn.ts.year}-{txn.ts.month:02d}"]
        month["fees"] += float(txn.fee or 0)
        month["processing"] += cost_per_auth
        if txn.is_fraud and txn.status == "approved":
            month["fraud"] += txn.amount_usd * (1 - recovery_rate)
    return [
        (name, m["fees"], m["processing"], m["fraud"], m["fees"] - m["processing"] - m["fraud"])
        for name, m in sorted(lines.items())
    ]


def revenue_concentration(table, since, until):
    per_account = defaultdict(Decimal)
    for txn in table:
        if txn.fee and since <= txn.ts < until:
            per_account[txn.account] += txn.fee
    fees = sorted(per_account.values(), reverse=True)
    total = sum(fees)
    return {f"top {pct}%": sum(fees[: len(fees) * pct // 100]) / total for pct in (1, 5, 20, 50)}
