"""Tables as parameters of a job. See src/driver/second_tables.h."""

from collections.abc import Mapping
from typing import Any


class TableParameter:
    """What a job's request needs to know of a Table."""

    name: str
    id: str


def split_tables(
    params: Mapping[str, Any],
) -> tuple[Mapping[str, Any], dict[str, Any]]:
    """The other parameters, and the request's member "tables"."""
    if not isinstance(params, Mapping):
        return params, {}
    tables = {name: value for name, value in params.items() if isinstance(value, TableParameter)}
    return (
        {name: value for name, value in params.items() if name not in tables},
        {name: {"name": table.name, "id": table.id} for name, table in tables.items()},
    )
