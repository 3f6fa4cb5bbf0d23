"""Records that jobs hand back."""

from dataclasses import dataclass, field
from datetime import datetime
from decimal import Decimal
from typing import NamedTuple, Optional

from wide.batch7.constants import ZERO


class Line(NamedTuple):
    """A payment as the case tool shows it."""

    txn_id: int
    account: int
    ts: datetime
    status: str
    amount_usd: float
    descriptor: str

    @classmethod
    def of(cls, p):
        return cls(p.txn_id, p.account, p.ts, p.status, p.amount_usd, p.descriptor)


@dataclass(frozen=True)
class Alert:
    account: int
    txn_id: int
    score: float


@dataclass
class Snapshot:
    payments: int
    declined: int
    spent_usd: float
    cards: int
    devices: int
    first_seen: Optional[datetime]
    last_seen: Optional[datetime]


@dataclass
class Position:
    credits: Decimal = ZERO
    debits: Decimal = ZERO

    @property
    def net(self) -> Decimal:
        return self.credits - self.debits


@dataclass
class Inflow:
    cents: int = 0
    senders: set = field(default_factory=set)
