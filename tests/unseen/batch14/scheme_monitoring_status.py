"""Walk each merchant through the scheme's dispute monitoring programme."""

from collections import Counter
from enum import Enum
from itertools import groupby
from operator import attrgetter


class Stage(Enum):
    CLEAR = 0
    NOTIFIED = 1
    WORKOUT = 2
    ENFORCEMENT = 3


FINE_PER_DISPUTE = {Stage.WORKOUT: 25, Stage.ENFORCEMENT: 100}


def job(records, ratio_limit, min_disputes, top):
    stages = Counter()
    worst = []
    for merchant, txns in groupby(records, key=attrgetter("merchant_id")):
        stage, clean_months, fines = Stage.CLEAR, 0, 0
        for _, month in groupby(txns, key=lambda t: (t.ts.year, t.ts.month)):
            sales = [t for t in month if t.approved and t.kind == "sale"]
            disputes = sum(t.chargeback_at is not None for t in sales)
            if disputes >= min_disputes and disputes > ratio_limit * len(sales):
                stage = Stage(min(stage.value + 1, Stage.ENFORCEMENT.value))
                clean_months = 0
                fines += disputes * FINE_PER_DISPUTE.get(stage, 0)
            else:
                clean_months += 1
                if clean_months == 3:
                    stage = Stage.CLEAR
        stages[stage.name] += 1
        if fines:
            worst.append((-fines, merchant, stage.name))
            if len(worst) > 10 * top:
                worst = sorted(worst)[:top]
    return {
        "stages": dict(stages),
        "largest_fines": [(m, stage, -f) for f, m, stage in sorted(worst)[:top]],
    }
