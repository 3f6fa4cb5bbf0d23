"""A progress bar on standard error, for a person at a terminal or a notebook.

It appears with the first report, so quick work shows none. $CHUNKWISE_PROGRESS=0 or 1 overrides.
"""

import os
import sys
import threading
from collections.abc import Mapping
from typing import Any

WIDTH = 78

_screen = threading.Lock()


def is_watched() -> bool:
    if (choice := os.environ.get("CHUNKWISE_PROGRESS")) is not None:
        return choice != "0"
    return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())


class _PlainBar:
    """The little of tqdm that is used here."""

    n = 0
    desc = ""

    def refresh(self) -> None:
        line = f"{self.desc} [{'#' * (self.n // 5):20}] {self.n}%" if self.n else self.desc
        print(f"\r{line:{WIDTH}}", end="", file=sys.stderr, flush=True)

    def close(self) -> None:
        print(f"\r{'':{WIDTH}}\r", end="", file=sys.stderr, flush=True)


def _new_bar() -> Any:
    try:
        from tqdm import tqdm
    except ImportError:
        return _PlainBar()
    return tqdm(total=100, leave=False, bar_format="{desc} |{bar:20}| {n}% [{elapsed}]")


class ProgressBar:
    """Any thread may report. One bar shows at a time, since several would tangle."""

    def __init__(self) -> None:
        self._open = True
        self._lock = threading.Lock()
        self._bar: Any = None

    def show(self, text: str, fraction: float | None) -> None:
        with self._lock:
            if not (self._open and is_watched()):
                return
            if self._bar is None:
                if not _screen.acquire(blocking=False):
                    return
                self._bar = _new_bar()
            self._bar.desc, self._bar.n = text, int(100 * (fraction or 0))
            self._bar.refresh()

    def show_job(self, progress: Mapping[str, Any]) -> None:
        self.show(progress["text"], progress["fraction"])

    def __enter__(self) -> "ProgressBar":
        return self

    def __exit__(self, *failure: object) -> None:
        with self._lock:
            self._open = False
            if self._bar is not None:
                self._bar.close()
                _screen.release()
