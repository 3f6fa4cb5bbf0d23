"""Repeatable sample of cash-funded wires for second-line review."""
import hashlib
import heapq


def job(records, salt, size):
    def ticket(wire):
        return hashlib.sha256(f"{salt}:{wire.wire_id}".encode()).hexdigest()

    chosen = heapq.nsmallest(size, filter(lambda w: w.cash_funded, records), key=ticket)
    return [
        {
            "wire": w.wire_id,
            "account": w.account_id,
            "date": w.sent_at.date().isoformat(),
            "amount": w.amount,
        }
        for w in chosen
    ]
