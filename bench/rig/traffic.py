"""Clients that draw jobs from a mix, with fresh parameters each time."""

import contextlib
import multiprocessing
import random
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import chunkwise
from wide import catalog
from workload import jobs

from .dataset import Dataset
from .users import Turns, Users

CLIENTS_PER_PROCESS = 8  # Each process has its own interpreter lock.
JOB_TIMEOUT = 120.0
BUSY_CLIENT = 0.7  # The share of a core past which a process of clients holds its jobs up.

_MIX: list[tuple[Callable[..., Any], int, Any]] = jobs.MIX  # type: ignore[assignment]
JOBS = {job.__name__: job for job, _, _ in _MIX}
SHARES = {job.__name__: share for job, share, _ in _MIX}
_DRAWS = {job.__name__: draw for job, _, draw in _MIX}
WHOLE_GRAPH = ["account_rank"]  # The others are interactive.


@dataclass
class Run:
    job: str
    params: dict[str, Any]
    seconds: float = 0.0
    finished: float = 0.0  # On the monotonic clock.
    value: Any = None
    error: str | None = None
    receipt: Mapping[str, Any] | None = None
    id: str | None = None

    @property
    def snapshot(self) -> int:
        assert self.receipt is not None
        return int(self.receipt["snapshot"])

    @property
    def passes(self) -> list[Mapping[str, Any]]:
        return list(self.receipt["passes"]) if self.receipt else []


def function_of(job: str) -> Callable[..., Any]:
    """Here and below, a job is of the fixed mix or of the wide set."""
    return JOBS[job] if job in JOBS else catalog.job_named(job).function


def is_interactive(job: str) -> bool:
    return job not in WHOLE_GRAPH if job in JOBS else catalog.job_named(job).interactive


def draw_params(job: str, rng: random.Random, dataset: Dataset) -> dict[str, Any]:
    if job in JOBS:
        return dict(_DRAWS[job](rng, dataset.accounts))
    return catalog.job_named(job).params(rng, dataset.facts)


def draw_job(shares: Mapping[str, float], rng: random.Random) -> str:
    return rng.choices(list(shares), list(shares.values()))[0]


def fixed_shares(jobs: Iterable[str]) -> dict[str, float]:
    return {job: SHARES[job] for job in jobs}


def run_job(
    table: chunkwise.Table,
    job: str,
    params: dict[str, Any],
    due: float | None = None,
    timeout: float = JOB_TIMEOUT,
) -> Run:
    """The wait counts from `due`, if it is given. A failure is part of the result."""
    run = Run(job, params)
    started = due or time.monotonic()
    submitted = table.submit(function_of(job), params, timeout=timeout)
    try:
        run.value = submitted.result()
    except Exception as error:
        run.error = f"{type(error).__name__}: {error}"
    run.finished = time.monotonic()
    run.seconds, run.receipt = run.finished - started, submitted.receipt
    run.id = submitted.id
    return run


@dataclass(frozen=True)
class Mix:
    users: Users
    dataset: Dataset
    shares: Mapping[str, float]
    clients: int
    seconds: float
    # Jobs a second, arriving at random. With none, each client submits as soon as it has an answer.
    arrival_rate: float | None = None
    timeout: float = JOB_TIMEOUT

    def run(self) -> tuple[list[Run], float]:
        """Every job that was submitted in time, and when the clients began."""
        processes = -(-self.clients // CLIENTS_PER_PROCESS)
        spawn = multiprocessing.get_context("spawn")
        with spawn.Manager() as manager, ProcessPoolExecutor(processes, spawn) as pool:
            ready = manager.Barrier(processes)  # type: ignore[attr-defined]
            parts = [pool.submit(self._run_part, n, processes, ready) for n in range(processes)]
            runs, starts, busy = zip(*(part.result() for part in parts))
        if max(busy) > BUSY_CLIENT:
            print(f"the clients may be the limit: one process used {max(busy):.0%} of a core")
        return [run for part in runs for run in part], min(starts)

    def _run_part(
        self, part: int, parts: int, ready: threading.Barrier
    ) -> tuple[list[Run], float, float]:
        """Its jobs, when they began, and the share of a core that it used."""
        clients = range(part, self.clients, parts)
        with contextlib.ExitStack() as stack:
            try:
                turns = stack.enter_context(self.users.part(part, parts).turns())
            finally:
                ready.wait()  # After a failure too, or the others would wait for ever.
            start, spent = time.monotonic(), time.process_time()
            with ThreadPoolExecutor(len(clients)) as pool:
                runs = list(pool.map(lambda n: self._run_client(turns, n, start), clients))
            busy = (time.process_time() - spent) / max(self.seconds, time.monotonic() - start)
        return [run for each in runs for run in each], start, busy

    def _run_client(self, turns: Turns, client: int, start: float) -> list[Run]:
        rng = random.Random(f"{self.dataset.seed} {client}")
        runs: list[Run] = []
        due = start
        while True:
            if self.arrival_rate is None:
                due = max(start, time.monotonic())
            else:
                due += rng.expovariate(self.arrival_rate / self.clients)
            if due >= start + self.seconds:
                return runs
            job = draw_job(self.shares, rng)
            params = draw_params(job, rng, self.dataset)
            time.sleep(max(0.0, due - time.monotonic()))
            runs.append(run_job(next(turns), job, params, due, self.timeout))
