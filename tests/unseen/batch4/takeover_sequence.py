from enum import Enum, auto
from itertools import groupby


class Stage(Enum):
    QUIET = auto()
    FAILED = auto()
    RESET = auto()


def taken_over(events):
    stage, since = Stage.QUIET, None
    for e in events:
        if since and (e.at - since).total_seconds() > 1800:
            stage, since = Stage.QUIET, None
        match stage, e.event, e.success:
            case Stage.QUIET, "login", False:
                stage, since = Stage.FAILED, e.at
            case Stage.FAILED, "password_reset", True:
                stage = Stage.RESET
            case Stage.RESET, "add_payee", True:
                return e.at
    return None


def job(records):
    hits = [
        (when, user)
        for user, events in groupby(records, lambda e: e.user_id)
        if (when := taken_over(events))
    ]
    return {"users": len(hits), "latest": sorted(hits)[-10:]}
