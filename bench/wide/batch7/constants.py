"""Codes and policy limits. Change a limit here, not in the job that uses it."""

from decimal import Decimal
from enum import Enum, IntEnum


class Kind(str, Enum):
    PURCHASE = "purchase"
    TRANSFER = "transfer"
    WITHDRAWAL = "withdrawal"
    DEPOSIT = "deposit"
    REFUND = "refund"


class Status(str, Enum):
    APPROVED = "approved"
    DECLINED = "declined"
    REVERSED = "reversed"


class Severity(IntEnum):
    LOW = 1
    MEDIUM = 2
    HIGH = 3


CASH_KINDS = (Kind.DEPOSIT, Kind.WITHDRAWAL)
CREDIT_KINDS = frozenset({"deposit", "refund"})
REMOTE_CHANNELS = {"web", "app"}
HIGH_RISK_MCCS = frozenset({4829, 5967, 6051, 7995})

CENT = Decimal("0.01")
ZERO = Decimal("0")
EARTH_RADIUS_KM = 6371.0
MICRO_PAYMENT_USD = 10.0
REVIEW_LIMIT = 25

SECTORS = {
    "travel": (4111, 4121, 4511, 7011),
    "bills": (4814, 4900),
    "everyday": (5411, 5499, 5541, 5912),
    "dining": (5812, 5814),
    "retail": (5311, 5651, 5732, 5944, 5999),
    "restricted": tuple(sorted(HIGH_RISK_MCCS)),
}
SECTOR_OF_MCC = {mcc: sector for sector, codes in SECTORS.items() for mcc in codes}
