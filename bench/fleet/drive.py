"""One process's share of a plan's jobs and writes. Waits count from when each was due."""

import base64
import contextlib
import math
import pickle
import random
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, replace
from functools import partial
from operator import attrgetter, itemgetter
from typing import Any

import chunkwise
from rig.dataset import Dataset
from rig.ingest import BATCH_INTERVAL, WRITE_TIMEOUT
from rig.target import Target
from rig.traffic import JOBS, Run, draw_job, draw_params, is_interactive, run_job
from rig.users import Users

from .logbook import Logbook
from .plan import Phase, Plan, sleep_until
from .tails import fetch_rounds

MOST_ARRIVALS_IN_FLIGHT = 256
KEPT_SHARE = 0.02  # Of the answers, for checking. The slowest of each job and phase is kept too.
MOST_KEPT_BYTES = 100_000
STATUS_INTERVAL = 2.0
TRACED_SPAN = 10.0  # The last seconds of a phase. Nodes may have forgotten earlier jobs.
TRACED_DELAY = 3.0  # For the phase's other jobs to end.


def plain(value: Any) -> Any:
    """A result as JSON can hold it, with the order of its dicts."""
    if isinstance(value, dict):
        return plain(list(value.items()))
    return [plain(part) for part in value] if isinstance(value, list | tuple) else value


def _kept(run: Run) -> dict[str, object]:
    if run.job in JOBS:
        return {"params": run.params, "value": plain(run.value)}
    kept = pickle.dumps(replace(run, receipt={"snapshot": run.snapshot}))
    return {"value": base64.b64encode(kept).decode()} if len(kept) <= MOST_KEPT_BYTES else {}


def _run_together(tasks: list[Callable[[], None]]) -> None:
    with ThreadPoolExecutor(len(tasks) or 1) as pool:
        for task in [pool.submit(task) for task in tasks]:
            task.result()


@dataclass(frozen=True)
class Crew:
    """Writers that take turns to keep up one of a phase's rates."""

    numbers: range
    rate: Callable[[Phase], float]  # Records a second.
    one_account: bool


class Driver:
    def __init__(
        self, target: Target, dataset: Dataset, plan: Plan, nodes: int, part: int, parts: int
    ) -> None:
        self._target, self._dataset, self._plan = target, dataset, plan
        self._nodes, self._part, self._parts = nodes, part, parts
        self._rng = random.Random(f"{dataset.seed} {part} {plan.phases[0].begin}")
        self._slowest: dict[tuple[str, str], float] = {}
        self._traceable: list[dict[str, Any]] = []

    def run_jobs(self, log: Logbook, users: int) -> None:
        self._log = log
        slots = self._mine(max(phase.in_flight for phase in self._plan.phases))
        tasks: list[Callable[[], None]] = [partial(self._keep_in_flight, slot) for slot in slots]
        tasks += [self._arrive, self._trace]
        if self._part == 0:
            table = asdict(self._dataset)
            table["table_kind"] = table.pop("kind")  # An entry has a kind of its own.
            log.add("run", nodes=self._nodes, users=users, **table, **asdict(self._plan))
            tasks += [self._watch, self._run_each_alone]
        crowd = Users.enrol(self._target, users, self._part, self._parts)
        with crowd.turns() as self._crowd, Users.enrol(self._target, 1).turns() as self._one_user:
            _run_together(tasks)

    def run_writers(self, log: Logbook, first_batch: int) -> None:
        self._log = log
        crews = self._crews()
        _run_together(
            [
                partial(self._write, crew, number, crews[-1].numbers.stop, first_batch)
                for crew in crews
                for number in crew.numbers[self._part :: self._parts]
            ]
        )

    def _mine(self, count: int) -> range:
        return range(self._part, count, self._parts)

    def _connect(self) -> chunkwise.Table:
        return self._target.connect().table(self._target.table)

    def _keep_in_flight(self, slot: int) -> None:
        for phase in self._plan.follow():
            while slot < phase.in_flight and time.time() < phase.end:
                self._run_job(phase, time.time())

    def _arrive(self) -> None:
        with ThreadPoolExecutor(MOST_ARRIVALS_IN_FLIGHT) as pool:
            jobs = []
            for phase in self._plan.follow():
                due, rate = phase.begin, phase.arrivals / self._parts
                while rate and (due := due + self._rng.expovariate(rate)) < phase.end:
                    sleep_until(due)
                    jobs.append(pool.submit(self._run_job, phase, due))
        for job in jobs:
            job.result()

    def _run_each_alone(self) -> None:
        for phase in self._plan.follow():
            for job in phase.jobs if phase.each_alone else ():
                if time.time() < phase.end:
                    self._run_job(phase, time.time(), job)

    def _run_job(self, phase: Phase, due: float, job: str = "") -> None:
        rng = self._rng
        job = job or draw_job(phase.shares, rng)
        params = draw_params(job, rng, self._dataset)
        table = next(self._one_user if phase.one_user else self._crowd)
        run = run_job(table, job, params, timeout=phase.timeout)
        wait = time.time() - due
        fields: dict[str, object] = {"error": run.error} if run.error else {}
        if run.receipt:
            fields.update(snapshot=run.snapshot, **_summary(run.receipt))
        is_slowest = wait > self._slowest.get((phase.name, job), 0)
        if not run.error and (is_slowest or rng.random() < KEPT_SHARE):
            fields.update(_kept(run))
        if is_slowest:
            self._slowest[phase.name, job] = wait
        self._log.add("job", job=job, due=round(due, 4), wait=round(wait, 4), **fields)
        is_recent = phase.end - TRACED_SPAN < due + wait < phase.end
        if phase.traced and is_recent and not run.error and is_interactive(job):
            self._traceable.append({"id": run.id, "job": job, "due": due, "wait": wait})

    def _trace(self) -> None:
        node = self._target.transport()
        for phase in (phase for phase in self._plan.phases if phase.traced):
            sleep_until(phase.end + TRACED_DELAY)
            jobs, self._traceable = self._traceable, []
            drawn = self._rng.sample(jobs, min(phase.traced, len(jobs)))
            slowest = sorted(jobs, key=itemgetter("wait"))[-1:]
            for number, job in enumerate(slowest + drawn):
                try:
                    rounds = list(fetch_rounds(node, job["id"], job["due"]))
                except chunkwise.Error as error:
                    print(f"job {job['id']} could not be traced: {error}")
                    continue
                is_slowest = number < len(slowest)
                self._log.add(
                    "traced", phase=phase.name, is_slowest=is_slowest, rounds=rounds, **job
                )

    def _crews(self) -> list[Crew]:
        crews, first = [], 0
        rates: dict[bool, Callable[[Phase], float]] = {
            False: lambda phase: phase.writes * self._nodes,
            True: attrgetter("hot_writes"),
        }
        for one_account, rate in rates.items():
            peak = max(map(rate, self._plan.phases))
            count = math.ceil(peak * BATCH_INTERVAL / self._plan.batch_records)
            crews.append(Crew(range(first, first + count), rate, one_account))
            first += count
        return crews

    def _turns(self, crew: Crew, writer: int) -> Iterator[float]:
        for phase in self._plan.phases:
            batches = crew.rate(phase) / self._plan.batch_records
            turns = math.ceil(batches * phase.seconds)
            for turn in range(crew.numbers.index(writer), turns, len(crew.numbers)):
                yield phase.begin + turn / batches

    def _write(self, crew: Crew, writer: int, writers: int, first_batch: int) -> None:
        """Gives up on what is still to be sent when the plan ends, and after any failure."""
        table = self._connect()
        self._log.add("writer", writer=writer, one_account=crew.one_account, first=first_batch)
        pages = self._dataset.pages(
            writers=writers,
            writer=writer,
            begin=first_batch,
            page_records=self._plan.batch_records,
            one_account=int(crew.one_account),
        )
        with contextlib.closing(pages):
            for due, page in zip(self._turns(crew, writer), pages):
                sleep_until(due)
                note = partial(self._log.add, "write", writer=writer, due=round(due, 4))
                try:
                    snapshot = table.write_page(page, timeout=WRITE_TIMEOUT).snapshot
                except chunkwise.Error as error:
                    return note(wait=time.time() - due, error=f"{type(error).__name__}: {error}")
                note(wait=round(time.time() - due, 4), snapshot=snapshot)
                if time.time() > self._plan.phases[-1].end:
                    return

    def _watch(self) -> None:
        db = self._target.connect()
        while time.time() < self._plan.phases[-1].end:
            with contextlib.suppress(chunkwise.Error):
                status = db.status()
                held = [node["ranges"] for node in status["nodes"] if node["up"]]
                self._log.add(
                    "status",
                    time=time.time(),
                    up=len(held),
                    short=status["ranges_short_of_copies"],
                    leader=status["log"]["leader"],
                    ranges=sum(table["ranges"] for table in status["tables"]),
                    held=[min(held, default=0), max(held, default=0)],
                    untrimmed=status["epoch"] - status["trim_epoch"],
                )
            time.sleep(STATUS_INTERVAL)


def _summary(receipt: Mapping[str, Any]) -> dict[str, object]:
    passes = receipt["passes"]
    seconds = {**receipt["seconds"], "passes": sum(each["seconds"] for each in passes)}
    return {
        "seconds": {name: round(value, 4) for name, value in seconds.items()},
        "rounds": sum(each["rounds"] for each in passes),
        "steps": receipt["serial"]["steps"],
        "nanoseconds": receipt["costs"]["nanoseconds"],
        "records": receipt["costs"]["records"],
        "nodes": max((each["nodes"] for each in passes), default=0),
        "dropped": sum(each["dropped"] for each in passes),
    }
