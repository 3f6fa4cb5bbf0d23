"""A peer, in a process of its own: it needs packages that the rest of the project does not."""

import math
import os
import pickle
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from rig.dataset import BUILD, Dataset
from rig.traffic import Run, is_interactive

BENCH = Path(__file__).resolve().parents[1]
DEFAULT_ENVIRONMENT = BUILD / "peers"
PACKAGES = (
    "python=3.11 numpy pyarrow pandas pytz python-duckdb=1.5.1 pyspark=4.1.2 openjdk=17".split()
)


def install(environment: Path) -> None:
    if not (environment / "conda-meta").exists():
        line = ["micromamba", "create", "-y", "-q", "-p", str(environment), "-c", "conda-forge"]
        subprocess.run([*line, *PACKAGES], check=True)


@dataclass
class MixResult:
    jobs_per_second: float  # Of those that ended in time.
    waits: list[tuple[str, float]]  # Of all that started in time, each after its job's name.

    @staticmethod
    def of(runs: list[Run], start: float, seconds: float) -> "MixResult":
        answered = sum(run.error is None and run.finished <= start + seconds for run in runs)
        waits = [(run.job, math.inf if run.error else run.seconds) for run in runs]
        return MixResult(answered / seconds, waits)

    def p99(self, only_interactive: bool = False) -> float:
        kept = sorted(s for job, s in self.waits if not only_interactive or is_interactive(job))
        return kept[math.ceil(0.99 * len(kept)) - 1] if kept else math.nan


class Peer:
    """Holds its copy of the table in memory until its `with` block ends."""

    def __init__(self, module: str, environment: Path, dataset: Dataset) -> None:
        self._module = module
        self._process = subprocess.Popen(
            [environment / "bin" / "python", "-m", "peers.serve", module],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={
                **os.environ,
                "PYTHONPATH": f"{BENCH}:{BENCH.parent / 'python'}",
                "JAVA_HOME": str(environment / "lib" / "jvm"),
            },
        )
        self.jobs: list[str] = self._call("load", dataset)

    def __enter__(self) -> "Peer":
        return self

    def __exit__(self, *_: object) -> None:
        self._process.communicate()

    def run(self, job: str, params: dict[str, Any]) -> Run:
        run: Run = self._call("run", job, params)
        return run

    def cpu_seconds(self) -> float:
        return float(self._call("cpu_seconds"))

    def mix(self, shares: dict[str, float], clients: int, seconds: float) -> MixResult:
        result: MixResult = self._call("mix", shares, clients, seconds)
        return result

    def _call(self, *request: object) -> Any:
        assert self._process.stdin is not None and self._process.stdout is not None
        pickle.dump(request, self._process.stdin)
        self._process.stdin.flush()
        try:
            return pickle.load(self._process.stdout)
        except EOFError:
            raise RuntimeError(f"the peer {self._module} ended; its message is above") from None
