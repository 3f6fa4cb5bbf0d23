"""Sales that are far too large for the merchant's category."""

import heapq
import math
from dataclasses import dataclass


@dataclass
class Moments:
    n: int = 0
    total: float = 0.0
    squares: float = 0.0

    def add(self, x):
        self.n += 1
        self.total += x
        self.squares += x * x

    def z(self, x):
        mean = self.total / self.n
        variance = self.squares / self.n - mean**2
        return (x - mean) / math.sqrt(variance) if variance > 1e-12 else 0.0


def settled_sales(records):
    return (r for r in records if r.approved and r.kind == "sale")


def job(records, k=40):
    peers = {}
    for r in settled_sales(records):
        peers.setdefault(r.mcc, Moments()).add(math.log(r.amount))

    scored = (
        (round(peers[r.mcc].z(math.log(r.amount)), 3), r.merchant_id, r.txn_no, r.mcc, r.amount)
        for r in settled_sales(records)
    )
    fields = ("z", "merchant", "txn", "mcc", "amount")
    return [dict(zip(fields, row)) for row in heapq.nlargest(k, scored)]
