from collections import Counter
from enum import Enum, auto


class Stage(Enum):
    IDLE = auto()
    REFUSED = auto()
    STEPPING_DOWN = auto()


def job(records):
    """Refused, asks for less, refused again, then succeeds: they did not know the balance."""
    found = Counter()
    stage, last = Stage.IDLE, None
    for r in records:
        if last is None or last.card_id != r.card_id:
            stage = Stage.IDLE
        elif (r.withdrawn_at - last.withdrawn_at).total_seconds() > 900:
            stage = Stage.IDLE
        match (stage, r.outcome):
            case (Stage.IDLE, "insufficient_funds"):
                stage = Stage.REFUSED
            case (_, "insufficient_funds"):
                if r.amount < last.amount:
                    stage = Stage.STEPPING_DOWN
            case (Stage.STEPPING_DOWN, "ok"):
                found[r.city] += 1
                stage = Stage.IDLE
            case _:
                stage = Stage.IDLE
        last = r
    return dict(found)
