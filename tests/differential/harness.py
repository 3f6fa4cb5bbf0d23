"""Runs a job through the code splitter under random cuts, and compares it with plain CPython.

    run = check('''
        def job(txns, floor):
            return sum(t.amount_usd for t in txns if t.amount_usd > floor)
    ''', floor=10.0)
    assert run.modes == {"parallel"} and run.engines == {"native"}
"""

import atexit
import contextlib
import dataclasses
import decimal
import functools
import io
import itertools
import math
import os
import pathlib
import pickle
import random
import re
import select
import struct
import subprocess
import sys
import textwrap
import types
import zlib

import tables
from canonical import canonical

sys.path.append(str(tables.ROOT / "python"))  # For a generator that is run by itself.

from chunkwise.results import load_value  # noqa: E402

BUILD = pathlib.Path(os.environ.get("CHUNKWISE_BUILD", tables.ROOT / "build"))
NEWER_VERSION = f"3.{sys.version_info.minor}" if sys.version_info >= (3, 12) else ""
ANSWER_SECONDS = 300
NEVER_HELD = 10**9  # A threshold for holding that no test's state reaches.
SWITCHED_OFF = os.environ.get("CHUNKWISE_WITHOUT", "").split(",")
# Each engine, held and not, then gets one of a check's piece sizes in place of all.
ONE_CUT_EACH = "CHUNKWISE_ONE_CUT_EACH" in os.environ
# The probes of what a job must wait for, one after another.
STEPS = ["a round was run", "a page was read", "the longest lane grew", "gathered a scratch table"]
USUAL_CAPS = 2**63  # A `cap` that lowers none of the caps of size.


@dataclasses.dataclass
class Run:
    """One run through the splitter."""

    value: bytes
    printed: str
    passes: list
    programs: list
    probes: dict
    collections: list  # What became of each large one.
    scratch_rows: int  # Written for scratch tables.
    exception: tuple = None  # type, message, traceback
    failure: tuple = None  # the error's name, message

    @property
    def modes(self):
        return {p["mode"] for p in self.passes}

    @property
    def engines(self):
        return {p["engine"] for p in self.passes}

    @property
    def reasons(self):
        return " | ".join(p["reason"] for p in self.passes if p["reason"])


class Runner:
    """The differential_runner process, started again after a crash."""

    def __init__(self):
        self.process = self.table = None
        atexit.register(self.stop)

    def ask(self, table, request):
        if self.process is None:
            self.process = subprocess.Popen(
                [BUILD / "bin" / f"differential_runner{NEWER_VERSION}", sys.executable],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env={**os.environ, "ASAN_OPTIONS": "detect_leaks=0"},
            )
        if table is not self.table:
            request, self.table = {**request, "table": table.message()}, table
        data = pickle.dumps(request)
        self.process.stdin.write(struct.pack("<Q", len(data)) + data)
        self.process.stdin.flush()
        ready = select.select([self.process.stdout], [], [], ANSWER_SECONDS)[0]
        header = self.process.stdout.read(8) if ready else b""
        if not header:
            self.stop()
            what = "crashed" if ready else "hung"
            raise AssertionError(f"the runner {what} on:\n" + request["source"])
        return pickle.loads(self.process.stdout.read(*struct.unpack("<Q", header)))

    def stop(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()
        self.process = self.table = None


RUNNER = Runner()


def to_source(value):
    if isinstance(value, float) and not math.isfinite(value):
        return f"float('{value}')"
    return repr(value)


def parameters_source(parameters):
    return "{" + ", ".join(f"{k!r}: {to_source(v)}" for k, v in parameters.items()) + "}"


_usual = dict(cap=USUAL_CAPS, without=SWITCHED_OFF, most_taken=0)


@contextlib.contextmanager
def varied(seed):
    """Meanwhile, runs have the caps of size and lack the optimisations that the seed draws."""
    r, before = random.Random(f"varied {seed}"), dict(_usual)
    share = r.choice([0, 0.02, 0.1, 0.5])
    without = [name for name in optimisations() if r.random() < share]
    _usual.update(cap=r.choice([1, 5, 40, USUAL_CAPS]), without=SWITCHED_OFF + without)
    _usual.update(most_taken=r.choice([0, NEVER_HELD]))
    try:
        yield
    except AssertionError as error:
        raise AssertionError(f"{error}\nwith {_usual}") from error
    finally:
        _usual.update(before)


def split(source, table=None, function="job", parameters=None, **options):
    """One run. `without` lists the optimisations to switch off, and `modules` has the source of
    those that the job imports."""
    request = dict(native=True, piece_records=100, seed=1, explain=False, python_minor=0)
    request.update(threshold=NEVER_HELD, scale=1, modules={}, fails_allocations=False, **_usual)
    request.update(
        options,
        source=textwrap.dedent(source),
        function=function,
        parameters=parameters_source(parameters or {}),
    )
    run = Run(**RUNNER.ask(table or tables.transactions(), request))
    # The product gets past a mistake of its own at the cost of time, which no answer would show.
    if slips := [name for name in run.probes if name.startswith("slip.")]:
        RUNNER.stop()
        raise AssertionError(f"{slips}: {run.reasons}\n{request['source']}")
    return run


@functools.cache
def optimisations():
    probes = (name.partition("optimisation.") for name in split("def job(txns): pass").probes)
    return sorted(name for before, _, name in probes if not before)


@contextlib.contextmanager
def job_module():
    """A module for the reference run, in which the splitter's answers are unpickled too."""
    module = sys.modules["job"] = types.ModuleType("job")
    # Importing IPython, as another test in this process may have done, raises it.
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(1000)
    try:
        with decimal.localcontext(decimal.DefaultContext):
            yield module
    finally:
        sys.setrecursionlimit(limit)
        del sys.modules["job"]


def reference(module, source, table, function, parameters):
    """What plain CPython returns or raises, and prints."""
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        try:
            exec(compile(source, "job.py", "exec"), vars(module))
            arguments = eval(parameters_source(parameters), vars(module))
            answer = canonical(getattr(module, function)(table.records(), **arguments))
        except Exception as error:
            message = re.sub(r"(?<=')Record(?=')|(?<=not )Record$", "chunkwise.Record", str(error))
            answer = "raised", type(error).__qualname__, message
    return answer, printed.getvalue()


def as_the_client_loads(pickled):
    modules = [name for name in sys.modules if name == "job" or name.startswith("job_")]
    own = {(m, name): value for m in modules for name, value in vars(sys.modules[m]).items()}
    return load_value(io.BytesIO(pickled), own)


def answer_of(run):
    assert run.failure is None, run.failure
    if run.exception:
        return ("raised", run.exception[0].split(".", 1)[-1], run.exception[1]), run.printed
    return canonical(as_the_client_loads(run.value)), run.printed


def first_difference(got, want):
    got, want = str(got), str(want)
    start = max(0, len(os.path.commonprefix([got, want])) - 100)
    return f"got  {got[start : start + 250]}\nwant {want[start : start + 250]}"


def check(
    source,
    table=None,
    function="job",
    parameters=None,
    *,
    seed=1,
    cuts=None,
    thresholds=(0, 0, 20, 300),
    **more,
):
    """Asserts CPython's answer in both engines, under each mean piece size in `cuts`.

    Each runs with all state in the driver, and with some or all of it held in the cluster. Other
    keywords are parameters too. Returns the native run with the largest pieces and nothing held.
    """
    source, table = textwrap.dedent(source), table or tables.transactions()
    parameters = {**(parameters or {}), **more}
    with job_module() as module:
        expected = reference(module, source, table, function, parameters)
        sizes = sorted(cuts or (1, 7, max(8, len(table.rows) // 5)))
        turn = zlib.crc32(source.encode())
        for size in sizes:
            for way, (native, held) in enumerate(itertools.product((False, True), (True, False))):
                seed += not held
                own_size = sizes[-1 if native and not held else (turn + way) % len(sizes)]
                if ONE_CUT_EACH and size != own_size:
                    continue
                threshold = thresholds[(seed + size) % len(thresholds)] if held else NEVER_HELD
                options = dict(native=native, piece_records=size, seed=seed, threshold=threshold)
                run = split(source, table, function, parameters, **options)
                context = "\n".join([source, str(options), str(run.passes[:5]), *run.programs[:3]])
                answer = answer_of(run)
                assert answer == expected, f"{context}\n{first_difference(answer, expected)}"
    return run
