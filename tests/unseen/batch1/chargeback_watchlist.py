from dataclasses import dataclass
from decimal import Decimal


@dataclass
class MerchantStats:
    merchant_id: int
    sales: int = 0
    chargebacks: int = 0
    lost: Decimal = Decimal("0")

    @property
    def ratio(self):
        return self.chargebacks / self.sales

    def add(self, payment):
        self.sales += 1
        if payment.charged_back:
            self.chargebacks += 1
            self.lost += payment.amount


def job(records, limit, min_sales):
    merchants = {}
    for p in records:
        if not p.approved:
            continue
        if p.merchant_id not in merchants:
            merchants[p.merchant_id] = MerchantStats(p.merchant_id)
        merchants[p.merchant_id].add(p)
    flagged = [m for m in merchants.values() if m.sales >= min_sales and m.ratio > limit]
    return sorted(flagged, key=lambda m: (-m.ratio, m.merchant_id))[:25]
