"""A helper that jobs import from another file."""

from typing import Any


def is_large(record: Any) -> bool:
    return bool(record.n > 100)
