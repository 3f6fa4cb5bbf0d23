"""Yes-or-no questions about one payment."""

from wide.batch7.constants import CASH_KINDS, HIGH_RISK_MCCS, REMOTE_CHANNELS, Kind, Status


def is_approved(p):
    return p.status == Status.APPROVED


def is_declined(p):
    return p.status == Status.DECLINED


def is_sale(p):
    """A purchase that went through."""
    return p.kind == Kind.PURCHASE and is_approved(p)


def is_settled_transfer(p):
    return p.kind == Kind.TRANSFER and is_approved(p)


def is_cash(p):
    return p.kind in CASH_KINDS


def is_abroad(p):
    return p.country != p.home_country


def is_remote(p):
    return p.channel in REMOTE_CHANNELS


def is_high_risk_merchant(p):
    return p.mcc in HIGH_RISK_MCCS


def between(start, end):
    return lambda p: start <= p.ts < end


def all_of(*tests):
    def check(p):
        return all(test(p) for test in tests)

    return check
