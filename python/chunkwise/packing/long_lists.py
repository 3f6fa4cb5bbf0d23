"""Writes a long list of numbers or texts as JSON, which is read far faster than source."""

import json
import sys
from collections.abc import Collection
from typing import Any

_SHORTEST = 256


class LongLists:
    def __init__(self) -> None:
        self._kinds = {type(None), bool, int, float, str}
        self._strings: list[str] = []

    def end_strings(self) -> str:
        """Those so far as source, for the checks that look for names. Later ones stay source."""
        self._kinds.remove(str)
        return "\n".join(self._strings)

    def as_json(self, items: Collection[Any]) -> str | None:
        if len(items) < _SHORTEST or not (kinds := set(map(type, items))) <= self._kinds:
            return None
        if sys.get_int_max_str_digits() != sys.int_info.default_max_str_digits:
            return None
        try:
            text = json.dumps(
                list(items), ensure_ascii=False, allow_nan=False, separators=(",", "")
            )
        except ValueError:  # It has an infinity, a NaN or a huge int.
            return None
        if str in kinds:
            self._strings.append(repr(list(items)))
        return text
