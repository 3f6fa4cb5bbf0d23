"""Month-end close. Money is Decimal or whole cents here, please. -- Tomasz"""

from collections import Counter, defaultdict, namedtuple
from decimal import Decimal

from wide.batch8.common import EEA, SECTOR_OF, ZERO, cents, in_month, is_sale, to_money
from wide.batch8.reports import Ledger, Pivot, Report

Payout = namedtuple("Payout", "merchant gross refunds fees net")

POSTINGS = {
    "purchase": ("customer funds", "merchant payable"),
    "refund": ("merchant payable", "customer funds"),
    "withdrawal": ("customer funds", "cash"),
    "deposit": ("cash", "customer funds"),
    "transfer": ("customer funds", "p2p clearing"),
}
INTERCHANGE = {"eea": Decimal("0.0020"), "present": Decimal("0.0115"), "remote": Decimal("0.0165")}


class RegulatoryFraudReturn(Report):
    def include(self, p):
        return p.status == "approved" and p.kind != "deposit"

    def key(self, p):
        if p.country == p.home_country:
            area = "domestic"
        else:
            area = "EEA" if p.country in EEA else "non-EEA"
        return p.channel, area

    def measures(self, p):
        value = cents(p)
        return {
            "count": 1,
            "cents": value,
            "frauds": int(p.is_fraud),
            "fraud_cents": value if p.is_fraud else 0,
        }


def fee_income(payments, month):
    income = defaultdict(Decimal)
    for txn in in_month(payments, month):
        if txn.fee is not None:
            income[txn.home_country, txn.channel] += txn.fee
    return {key: to_money(total) for key, total in sorted(income.items())}


def trial_balance(payments, month):
    ledger = Ledger()
    for txn in in_month(payments, month):
        if txn.status == "approved":
            debit, credit = POSTINGS[txn.kind]
            ledger.post(debit, credit, txn.amount, txn.currency)
    return ledger.balances()


def sector_sales_by_month(payments, home_country):
    pivot = Pivot()
    for txn in payments:
        if is_sale(txn) and txn.home_country == home_country:
            pivot.add(SECTOR_OF.get(txn.mcc, "other"), f"{txn.ts:%Y-%m}", cents(txn))
    return pivot.table()


def fraud_return(payments, month):
    return RegulatoryFraudReturn().run(in_month(payments, month))


def interchange_accrual(payments, month):
    """The scheme rounds each transaction, so we do too."""
    accrued = defaultdict(lambda: ZERO)
    for txn in filter(is_sale, in_month(payments, month)):
        if txn.country in EEA and txn.home_country in EEA:
            tier = "eea"
        elif txn.channel == "pos":
            tier = "present"
        else:
            tier = "remote"
        accrued[txn.currency, tier] += to_money(txn.amount * INTERCHANGE[tier])
    return dict(accrued)


def merchant_payouts(payments, month, top):
    books = defaultdict(lambda: {"purchase": ZERO, "refund": ZERO, "fees": ZERO})
    for txn in in_month(payments, month):
        if txn.merchant and txn.status == "approved":
            book = books[txn.merchant]
            book[txn.kind] += Decimal(str(txn.amount_usd))
            book["fees"] += txn.fee or ZERO
    payouts = [
        Payout(
            merchant, b["purchase"], b["refund"], b["fees"], b["purchase"] - b["refund"] - b["fees"]
        )
        for merchant, b in books.items()
    ]
    return sorted(payouts, key=lambda payout: (-payout.net, payout.merchant))[:top]


def net_currency_position(payments, since):
    position = defaultdict(Decimal)
    for txn in payments:
        if txn.ts >= since and txn.status == "approved":
            match txn.kind:
                case "deposit" | "refund":
                    position[txn.currency] += txn.amount
                case "purchase" | "withdrawal":
                    position[txn.currency] -= txn.amount
    return dict(position)


def unmatched_refunds(payments, month):
    """Refunds from a merchant at which the customer had bought nothing."""
    bought = set()
    count, total = Counter(), defaultdict(Decimal)
    for txn in payments:
        if is_sale(txn):
            bought.add((txn.account, txn.merchant))
        elif (
            txn.kind == "refund"
            and txn.status == "approved"
            and (txn.ts.year, txn.ts.month) == (month.year, month.month)
        ):
            if (txn.account, txn.merchant) not in bought:
                count[txn.currency] += 1
                total[txn.currency] += txn.amount
    return [(currency, count[currency], total[currency]) for currency in sorted(count)]


def cohort_retention(payments, home_country):
    """Customers by month of first purchase, and by the months since in which they bought."""
    months = defaultdict(set)
    for txn in payments:
        if txn.home_country == home_country and is_sale(txn):
            months[txn.account].add(txn.ts.month)
    triangle = Counter()
    for active in months.values():
        first = min(active)
        triangle.update((first, month - first) for month in active)
    return dict(sorted(triangle.items()))
