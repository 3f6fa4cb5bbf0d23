"""Scores batches of unseen jobs on a real cluster, and checks each answer against CPython.

A job counts as parallel if every pass is and, with --copies, if it is also at least three times
faster on 8 cores than on one, on that many copies of its table. A job that takes under half a
second on one core, where fixed costs decide, is timed again on the next number of copies.
"""

import argparse
import array
import contextlib
import dataclasses
import itertools
import os
import sys
import tempfile
import time

import batches

sys.path[:0] = [str(batches.FOLDER.parents[1] / p) for p in ("python", "tests/differential")]

import harness  # noqa: E402
import tables  # noqa: E402
from canonical import canonical  # noqa: E402

import chunkwise  # noqa: E402
from chunkwise.columns import pack_column  # noqa: E402
from chunkwise.records import pack  # noqa: E402

LEAST_SPEEDUP = 3
TIMEOUT = 90
SHORT_SECONDS = 0.5


@dataclasses.dataclass
class Score:
    job: batches.Job
    exact: bool
    passes: list
    seconds: dict = dataclasses.field(default_factory=dict)  # By copies, then by cores.
    narrowed: bool = False

    def every_pass(self, field, value):
        return bool(self.passes) and all(p[field] == value for p in self.passes)

    @property
    def split(self):
        return self.every_pass("mode", "parallel")

    @property
    def sequential(self):
        return any(p["mode"] == "sequential" for p in self.passes)

    @property
    def speedups(self):
        """With the time on one core, on each table that it was timed on."""
        return [(each[1] / each[8], each[1]) for each in self.seconds.values() if 1 in each]

    def is_parallel(self, table=-1):
        timed = self.speedups and not self.narrowed
        return self.split and (not timed or self.speedups[table][0] >= LEAST_SPEEDUP)


def pages(table, copies):
    """Each copy's leading key is moved past the one before."""
    leading = table.key[0]
    columns = {
        name: pack_column(name, kind, [row[name] for row in table.rows])
        for name, kind in table.columns.items()
    }
    first = [row[leading] for row in table.rows]
    for copy in range(copies):
        shift = copy * (first[-1] - first[0] + 1)
        columns[leading].values = array.array("q", [key + shift for key in first]).tobytes()
        yield pack(len(first), list(columns.values()))


def load(db, name, table, copies):
    stored = db.create_table(name, table.columns, table.key)
    stored.load_pages(pages(table, copies))
    return stored


@contextlib.contextmanager
def imported(job):
    """The job's function, as an analyst who imported its file would have it."""
    with harness.job_module() as module:
        module.__file__ = str(job.path)
        exec(compile(job.source, job.path, "exec"), vars(module))
        yield module.job


def check(stored, table, job):
    with harness.job_module() as module:
        expected, _ = harness.reference(module, job.source, table, "job", job.parameters)
    with imported(job) as function:
        running = stored.submit(function, job.parameters, timeout=TIMEOUT)
        try:
            with contextlib.redirect_stdout(None):
                answer = canonical(running.result())
        except chunkwise.Error as error:
            print(f"{job}: {type(error).__name__}: {error}")
            return Score(job, exact=True, passes=[])
        except Exception as error:
            answer = "raised", type(error).__qualname__, str(error)
    passes = running.receipt["passes"]
    narrowed = all(p["records"] < len(table.rows) / 2 for p in passes)
    return Score(job, answer == expected, passes, narrowed=narrowed)


def best_run(stored, job):
    """The least time of a few runs after a cold one, and its passes. None if it does not finish."""
    times = []
    with imported(job) as function, contextlib.redirect_stdout(None):
        try:
            cold = stored.submit(function, job.parameters, timeout=TIMEOUT)
            cold.result()
            while not times or (len(times) < 5 and sum(times) < 1.5):
                started = time.monotonic()
                kept = [stored.run(function, **job.parameters)]
                times.append(time.monotonic() - started)
                kept.clear()  # Freeing it is no part of the wait.
        except chunkwise.Error as error:
            print(f"{job}: {type(error).__name__}: {error}", file=sys.stderr)
            return None
    return min(times), cold.receipt["passes"]


def time_on_cores(table, scores, copies):
    """Also takes each job's passes from this table, since large state changes how they run."""
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        with chunkwise.local(1, folder) as db:
            load(db, "t", table, copies)
        for count in (8, 1):
            os.sched_setaffinity(0, cores[-count:])
            with chunkwise.local(1, folder, workers=count) as db:
                os.sched_setaffinity(0, cores)
                for score in scores:
                    if count == 1 and not score.split:
                        continue
                    seconds, passes = best_run(db.table("t"), score.job) or (TIMEOUT, [])
                    score.seconds.setdefault(copies, {})[count] = seconds
                    if count == 8 or not passes:
                        score.passes = passes


def check_all(name, table, jobs):
    """A second cluster holds even small collections, as a large table would make it."""
    rounds = []
    for settings in ({}, {"hold_above": 200}):
        with chunkwise.local(3, **settings) as db:
            stored = load(db, name, table, 1)
            rounds.append([check(stored, table, job) for job in jobs])
    for score, held in zip(*rounds):
        score.exact &= held.exact
    return rounds[0]


def score_batch(batch, options):
    jobs = [job for job in batches.jobs(batch) if options.only in job.name]
    if options.state:
        jobs = [job for job in jobs if job.large_state == (options.state == "large")]
    groups = itertools.groupby(sorted(jobs, key=lambda j: j.table), lambda j: j.table)
    for number, (name, group) in enumerate(groups):
        if options.table not in (None, number):
            continue
        table = tables.Table(*batches.table(batch, name, options.records))
        scores = check_all(name, table, list(group))
        timed = [s for s in scores if s.job.splittable and s.passes and not s.sequential]
        for copies in options.copies:
            if timed:
                time_on_cores(table, timed, copies)
            timed = [s for s in timed if s.seconds[copies].get(1, TIMEOUT) < SHORT_SECONDS]
        yield from scores


def describe(score):
    job = score.job
    label = "large state" if job.large_state else "splittable"
    ways = sorted({f"{p['mode']} {p['engine']}" for p in score.passes})
    reasons = dict.fromkeys(p["reason"] for p in score.passes if p["reason"])
    timing = ", then ".join(f"{ratio:.1f}x of {seconds:.2f} s" for ratio, seconds in score.speedups)
    verdict = "" if score.exact else "WRONG ANSWER"
    parts = [
        str(job),
        label if job.splittable else "unsplittable",
        *ways,
        timing,
        verdict,
        *reasons,
    ]
    return "; ".join(filter(None, parts))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("batches", nargs="*", default=batches.names())
    parser.add_argument("--records", type=int, default=150_000)
    parser.add_argument("--copies", type=int, nargs="+", default=[])
    parser.add_argument("--only", default="", help="the jobs whose names contain this")
    parser.add_argument("--state", choices=("small", "large"), help="only the jobs labelled so")
    parser.add_argument("--table", type=int, help="only the jobs of this table, counting from 0")
    options = parser.parse_args()
    scores = []
    for batch in options.batches:
        for score in score_batch(batch, options):
            print(describe(score), flush=True)
            scores.append(score)
    for title, large in (("without large state", {False}), ("all splittable", {False, True})):
        pool = [s for s in scores if s.job.splittable and s.job.large_state in large]
        print(
            f"{title}: {len(pool)} jobs, {sum(s.split for s in pool)} with every pass parallel, "
            f"{sum(s.is_parallel() for s in pool)} parallel "
            f"({sum(s.is_parallel(0) for s in pool)} on the first table), "
            f"{sum(s.every_pass('engine', 'native') for s in pool)} native"
        )
    wrong = sum(not score.exact for score in scores)
    print(f"{wrong} wrong answers in {len(scores)} jobs")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
