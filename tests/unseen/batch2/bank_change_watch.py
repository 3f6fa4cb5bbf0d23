from typing import NamedTuple


class Alert(NamedTuple):
    merchant_id: int
    payout_no: int
    new_bank: str
    times_usual: float


def job(records, multiple):
    """Unusually large payouts sent straight after a change of bank details."""
    alerts = []
    merchant = bank = None
    history = []
    for p in records:
        if p.merchant_id != merchant:
            merchant, bank, history = p.merchant_id, p.bank_hash, []
        if p.bank_hash != bank and len(history) >= 3:
            usual = sum(history) / len(history)
            if p.net > usual * multiple:
                alerts.append(Alert(merchant, p.payout_no, p.bank_hash.hex(), float(p.net / usual)))
        bank = p.bank_hash
        history.append(p.net)
    return {"alerts": alerts, "payouts_checked": len(records)}
