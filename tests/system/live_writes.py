"""A writer that keeps going through faults, and checks afterwards that nothing was lost."""

import itertools
import threading

import chunkwise

COLUMNS = {"id": "int", "text": "str"}
BATCH = 20


def rows(first, count):
    return [{"id": i, "text": f"{i:0100}"} for i in range(first, first + count)]


def ids(table, **options):
    return [record.id for record in table.scan(**options)]


def connect_without(cluster, paused):
    """A request to a paused node is slow, and leaves a write's outcome unknown."""
    addresses = [node["address"] for i, node in enumerate(cluster.nodes) if i not in paused]
    return chunkwise.connect(addresses, token=cluster.token)


class LiveWrites:
    """Every write must succeed, since a majority of everything stays in reach."""

    def __init__(self, cluster, name, first_id):
        self._table = cluster.connect().table(name)
        self._first_id = first_id
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._write)
        self._error = None
        self.written = []

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *failure):
        self._stop.set()
        self._thread.join()
        assert self._error is None and self.written

    def _write(self):
        for first in itertools.count(self._first_id, BATCH):
            try:
                self._table.write(rows(first, BATCH), timeout=60)
            except chunkwise.Error as error:
                self._error = error
                return
            self.written.extend(range(first, first + BATCH))
            if self._stop.wait(0.02):
                return
