from collections import defaultdict
from typing import NamedTuple

HANDLING_COST = 18.0


class Candidate(NamedTuple):
    expected_gain: float
    merchant: int
    case: int


def win_chance(case):
    chance = 0.15 + 0.08 * case.evidence_docs
    if case.three_ds and case.reason_code.startswith("10."):
        chance += 0.4
    return min(chance, 0.95)


def job(records, per_network=5):
    queues = defaultdict(list)
    for case in records:
        if case.status == "open":
            gain = round(float(case.amount) * win_chance(case) - HANDLING_COST, 2)
            queues[case.network].append(Candidate(gain, case.merchant_id, case.case_no))
    return {
        net: [c._asdict() for c in sorted(q, reverse=True)[:per_network]]
        for net, q in queues.items()
    }
