from decimal import Decimal

LEGAL_RATES = (Decimal("0"), Decimal("0.05"), Decimal("0.20"))


def job(records, sample=25):
    found = []
    for inv in records:
        if inv.net < 5000 or any(
            abs(inv.net * rate - inv.vat) <= Decimal("0.01") for rate in LEGAL_RATES
        ):
            continue
        found.append(
            {
                "supplier": inv.supplier_id,
                "invoice": inv.invoice_no,
                "rate": f"{inv.vat / inv.net:.1%}",
            }
        )
        if len(found) >= sample:
            break
    return found
