from collections import defaultdict
from itertools import groupby
from typing import NamedTuple


class Profile(NamedTuple):
    week: int
    logins: int
    protected: int


def profile(events):
    good = [e for e in events if e.event == "login" and e.success]
    if not good:
        return None
    return Profile(good[0].at.isocalendar().week, len(good), sum(1 for e in good if e.mfa))


def job(records):
    cohorts = defaultdict(lambda: [0, 0])
    for _, events in groupby(records, key=lambda e: e.user_id):
        p = profile(events)
        if p:
            cohorts[p.week][0] += 1
            cohorts[p.week][1] += p.protected * 2 >= p.logins
    return [(week, n, f"{k / n:.1%}") for week, (n, k) in sorted(cohorts.items())]
