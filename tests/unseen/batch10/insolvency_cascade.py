from collections import Counter, defaultdict


def job(records, buffer, rounds):
    sales, creditors, failed = Counter(), defaultdict(list), set()
    for inv in records:
        sales[inv.supplier_id] += inv.net
        if inv.paid_at is None:
            creditors[inv.customer_id].append((inv.supplier_id, inv.net))
        if inv.insolvent:
            failed.add(inv.supplier_id)
    wave, loss, history = set(failed), Counter(), []
    while wave and len(history) < rounds:
        history.append(len(wave))
        for debtor in wave:
            for creditor, amount in creditors[debtor]:
                loss[creditor] += amount
        wave = {f for f in loss if f not in failed and float(loss[f] / sales[f]) > buffer}
        failed |= wave
    return history, sum(loss.values())
