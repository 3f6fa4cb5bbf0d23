"""The datetime that stands for a time.struct_time in a loop's body."""

import datetime
import math
from typing import Any

from .containers import unfaithful


def utc_moment(seconds: Any) -> datetime.datetime:
    if not isinstance(seconds, (int, float)):
        unfaithful()
    return datetime.datetime.utcfromtimestamp(math.floor(seconds))


def plain_moment(moment: Any) -> Any:
    if isinstance(moment, datetime.datetime):
        return moment
    if not isinstance(moment, datetime.date):
        unfaithful()
    return datetime.datetime(moment.year, moment.month, moment.day)


def day_of_year(moment: datetime.datetime) -> int:
    return moment.toordinal() - datetime.date(moment.year, 1, 1).toordinal() + 1


def day_text(moment: datetime.datetime) -> str:
    return moment.date().isoformat()


def hour_text(moment: datetime.datetime, separator: str) -> str:
    return f"{moment.date().isoformat()}{separator}{moment.hour:02}"
