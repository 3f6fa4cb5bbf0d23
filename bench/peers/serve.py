"""A peer's process: answers the pickled requests of remote.py until its input ends.

A peer is a module with `JOBS`, functions of a session and the job's parameters, and
`load(dataset, scratch_folder)`, which returns a function that opens a session.
"""

import importlib
import os
import pickle
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from rig.dataset import Dataset
from rig.traffic import Run, draw_job, draw_params

from .remote import MixResult


class Server:
    def __init__(self, module: str, scratch: Path) -> None:
        self._peer = importlib.import_module(f"peers.{module}")
        self._scratch = scratch

    def load(self, dataset: Dataset) -> list[str]:
        self._dataset = dataset
        self._open_session = self._peer.load(dataset, self._scratch)
        self._session = self._open_session()
        return list(self._peer.JOBS)

    def run(self, job: str, params: dict[str, Any], session: Any = None) -> Run:
        started = time.monotonic()
        run = Run(job, params)
        try:
            run.value = self._peer.JOBS[job](session or self._session, **params)
        except Exception as error:
            run.error = f"{type(error).__name__}: {error}"
        run.finished = time.monotonic()
        run.seconds = run.finished - started
        return run

    def cpu_seconds(self) -> float:
        return time.process_time()

    def mix(self, shares: dict[str, float], clients: int, seconds: float) -> MixResult:
        """Each client draws the same jobs as it does in rig.traffic."""
        end = time.monotonic() + seconds

        def run_client(client: int) -> list[Run]:
            rng, session = random.Random(f"{self._dataset.seed} {client}"), self._open_session()
            runs = []
            while time.monotonic() < end:
                job = draw_job(shares, rng)
                runs.append(self.run(job, draw_params(job, rng, self._dataset), session))
            return runs

        with ThreadPoolExecutor(clients) as pool:
            runs = [run for part in pool.map(run_client, range(clients)) for run in part]
        return MixResult.of(runs, end - seconds, seconds)


def main() -> None:
    requests, replies = os.fdopen(0, "rb"), os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)  # Whatever a library prints stays out of the replies.
    with tempfile.TemporaryDirectory(prefix="chunkwise-peer-") as scratch:
        server = Server(sys.argv[1], Path(scratch))
        while requests.peek(1):
            method, *arguments = pickle.load(requests)
            pickle.dump(getattr(server, method)(*arguments), replies)
            replies.flush()


if __name__ == "__main__":
    main()
