"""One atomic load of Parquet files, of which each of several machines sends a share.

The machines never talk to each other. Of n shares, number i stages its pages as series i + 1, so
that all are in the files' order, and last an empty page i. Whoever finds all of the first n staged
commits the load.
"""

import hashlib
import itertools
import time
from collections.abc import Iterable, Sequence

from . import loading
from .errors import Error, InvalidInput, Unavailable, in_doubt
from .loading import Load
from .parquet import Run
from .progress import ProgressBar

MOST_SHARES = 10_000
PAGES_IN_SERIES = 1 << 32
RECHECK_SECONDS = 0.5


def load_number(*facts: object) -> int:
    """A page's first staging counts. So the facts must have all that the pages depend on."""
    facts += loading.MAX_PAGE_RECORDS, loading.MAX_PAGE_FIELDS, loading.PAGE_BYTES, PAGES_IN_SERIES
    return int.from_bytes(hashlib.sha256(ascii(facts).encode()).digest()[:8]) >> 1 | 1


def runs_of_share(runs: Sequence[Run], share: int, shares: int) -> Sequence[Run]:
    if not 0 <= share < shares <= MOST_SHARES:
        raise InvalidInput(f"shares are numbered from 0, and there may be {MOST_SHARES} of them")
    return runs[share * len(runs) // shares : (share + 1) * len(runs) // shares]


class Share:
    def __init__(self, load: Load, share: int, shares: int, empty_page: bytes) -> None:
        self._load, self._share, self._shares, self._empty = load, share, shares, empty_page

    def send(self, pages: Iterable[bytes], records: int) -> None:
        """All but the last page. Bad input ends the load for all. After any other failure it can
        be called again."""
        progress = self._load.progress()
        if progress["state"] == "abandoned":
            raise InvalidInput("a load of this name and these files has failed; take a new name")
        staged = set(progress["pages"])
        if progress["state"] == "committed" or self._share in staged:
            return
        numbered = zip(itertools.count((self._share + 1) * PAGES_IN_SERIES), pages)
        try:
            self._load.stage((page for page in numbered if page[0] not in staged), records)
        except InvalidInput:
            self._load.abandon()
            if self._load.progress()["state"] != "committed":  # By a twin of this share.
                raise

    def finish(self, wait: bool) -> int | None:
        """Lets any share commit this one. Gives the load's snapshot, once all have been sent."""
        with in_doubt("this share has been sent, and may yet be loaded"), ProgressBar() as bar:
            while (progress := self._load.progress())["state"] == "open":
                staged = set(progress["pages"])
                if self._share not in staged:
                    self._stage_empty({self._share})
                elif missing := set(range(self._shares)) - staged:
                    if not wait:
                        return None
                    bar.show(f"waiting for share {min(missing)}", 1 - len(missing) / self._shares)
                    time.sleep(RECHECK_SECONDS + len(staged) * self._shares / 1e6)
                else:
                    return self._load.commit(len(staged))
        if progress["state"] != "committed":
            raise Unavailable(
                "the load wrote nothing: another share failed, or did not come within "
                "load_timeout. All need the same user, name, files, options, and versions of "
                "chunkwise and pyarrow"
            )
        return int(progress["snapshot"])

    def _stage_empty(self, numbers: set[int]) -> None:
        try:
            self._load.stage((number, self._empty) for number in numbers)
        except Error:
            if self._load.progress()["state"] == "open":
                raise
