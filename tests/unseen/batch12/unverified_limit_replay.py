"""What would the proposed limits for unverified wallets have blocked?"""

from collections import Counter


class Allowance:
    def __init__(self, daily, lifetime):
        self.daily = daily
        self.lifetime_left = lifetime
        self.day = None
        self.spent_today = 0

    def spend(self, when, cents):
        if when.date() != self.day:
            self.day, self.spent_today = when.date(), 0
        if cents > self.lifetime_left:
            return "blocked_lifetime"
        if self.spent_today + cents > self.daily:
            return "blocked_daily"
        self.spent_today += cents
        self.lifetime_left -= cents
        return "allowed"


def job(records, daily_cents, lifetime_cents):
    allowances = {}
    count, value = Counter(), Counter()
    for t in records:
        if t.sender_verified or t.status == "failed":
            continue
        if t.wallet_id not in allowances:
            allowances[t.wallet_id] = Allowance(daily_cents, lifetime_cents)
        outcome = allowances[t.wallet_id].spend(t.sent_at, t.amount_cents)
        count[outcome] += 1
        value[outcome] += t.amount_cents
    return {outcome: (count[outcome], value[outcome]) for outcome in sorted(count)}
