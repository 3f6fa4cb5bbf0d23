"""Writes a long list of numbers or texts as JSON, which is read thirty times faster than source."""

import json
import sys
from collections.abc import Collection
from typing import Any

_SHORTEST = 256
_KINDS = {type(None), bool, int, float, str}


class LongLists:
    def __init__(self) -> None:
        # As source, for the checks that look for names in a job's strings.
        self.strings: list[str] = []

    def as_json(self, items: Collection[Any]) -> str | None:
        if len(items) < _SHORTEST or not (kinds := set(map(type, items))) <= _KINDS:
            return None
        if sys.get_int_max_str_digits() != sys.int_info.default_max_str_digits:
            return None
        try:
            text = json.dumps(list(items), ensure_ascii=False, allow_nan=False, separators=(",", ""))
        except ValueError:  # It has an infinity, a NaN or a huge int.
            return None
        if str in kinds:
            self.strings.append(repr(list(items)))
        return text
