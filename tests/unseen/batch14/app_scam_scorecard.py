"""Back-test of the push payment scam scorecard."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class History:
    payer: int
    payees: set = field(default_factory=set)
    largest: float = 0.0


RULES = [
    ("new_payee", 20, lambda p, h: p.payee_id not in h.payees),
    ("name_mismatch", 30, lambda p, h: p.name_check == "no_match"),
    ("personal_record", 20, lambda p, h: 0 < h.largest * 2 < p.amount),
    ("large", 20, lambda p, h: p.amount >= 750),
    ("night", 10, lambda p, h: p.sent_at.hour < 6),
]


def job(records, alert_at=50):
    bands, fired, confusion = Counter(), Counter(), Counter()
    history = None
    for p in records:
        if history is None or history.payer != p.payer_id:
            history = History(p.payer_id)
        hits = {name: points for name, points, test in RULES if test(p, history)}
        score = sum(hits.values())
        bands[score] += 1
        fired.update(hits.keys())
        confusion[score >= alert_at, p.scam_reported] += 1
        if p.status == "settled":
            history.payees.add(p.payee_id)
            history.largest = max(history.largest, p.amount)
    return {
        "scores": sorted(bands.items()),
        "rules": dict(fired),
        "caught": confusion[True, True],
        "missed": confusion[False, True],
        "false_alarms": confusion[True, False],
    }
