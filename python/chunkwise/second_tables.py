"""Tables as parameters of a job. See src/driver/second_tables.h."""

import functools
import unicodedata
from collections import namedtuple
from collections.abc import Mapping
from typing import Any


class TableParameter:
    """What a job's request needs to know of a Table."""

    name: str
    id: str
    columns: dict[str, str]


@functools.cache
def _record_class(table_id: str, columns: tuple[str, ...]) -> type:
    def item(record: tuple[Any, ...], key: Any) -> Any:
        return tuple.__getitem__(record, places[key] if isinstance(key, str) else key)

    name, places = f"Record_{table_id}", {column: i for i, column in enumerate(columns)}
    members: dict[str, Any] = {"__slots__": (), "__getitem__": item}
    if "keys" not in columns:
        members["keys"] = lambda record: places.keys()
    fields = [unicodedata.normalize("NFKC", column) for column in columns]
    return type(name, (namedtuple(name, fields, rename=True),), members)


def split_tables(
    params: Mapping[str, Any],
) -> tuple[Mapping[str, Any], dict[str, Any], list[type]]:
    """The other parameters, the request's member "tables", and the classes of their records."""
    if not isinstance(params, Mapping):
        return params, {}, []
    tables = {name: value for name, value in params.items() if isinstance(value, TableParameter)}
    classes = [_record_class(table.id, tuple(table.columns)) for table in tables.values()]
    return (
        {name: value for name, value in params.items() if name not in tables},
        {name: {"name": table.name, "id": table.id} for name, table in tables.items()},
        classes,
    )
