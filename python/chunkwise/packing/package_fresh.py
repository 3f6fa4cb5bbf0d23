"""What a package's data is in a fresh interpreter, on this machine.

Importing pandas again takes seconds, so what is learnt is kept on disk. That may be out of date,
so it only ever clears data of suspicion, and a refusal rests on new interpreters.
"""

import contextlib
import hashlib
import inspect
import marshal
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import ModuleType
from typing import Any

from . import package_leaves
from .package_leaves import Leaves

Starts = dict[tuple[str, str], Leaves]  # Of one module, by class and member.


def agreed_starts(imported: Collection[str], wanted: Collection[str]) -> dict[str, Starts]:
    """What two new interpreters agree on, for those of the modules that they can import."""
    command = [sys.executable, "-I", "-c", inspect.getsource(package_leaves)]
    question = pickle.dumps((list(map(str, sys.path)), sys.argv, [*imported], [*wanted]))

    def ask(_: int) -> dict[str, Starts]:
        answer = subprocess.run(command, input=question, capture_output=True)
        return {} if answer.returncode or not answer.stdout else dict(pickle.loads(answer.stdout))

    with ThreadPoolExecutor(2) as pool:
        one, other = pool.map(ask, range(2))
    return {
        home: {
            place: dict(leaves.items() & other[home].get(place, {}).items())
            for place, leaves in one[home].items()
        }
        for home in one.keys() & other.keys()
    }


def _file_for(module: ModuleType) -> Path:
    folder = os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache"
    name = hashlib.sha256(ascii((sys.executable, module.__file__)).encode())
    return Path(folder, "chunkwise/packages", name.hexdigest()[:32])


def _stamp_of(module: ModuleType) -> Any:
    files = map(os.stat, (str(module.__file__), package_leaves.__file__))
    return sys.version, *((each.st_ctime_ns, each.st_size) for each in files)


def recall(module: ModuleType) -> Starts | None:
    with contextlib.suppress(OSError, RuntimeError, EOFError, TypeError, ValueError):
        stamp, starts = marshal.loads(_file_for(module).read_bytes())
        if stamp == _stamp_of(module):
            return dict(starts)
    return None


def remember(module: ModuleType, starts: Starts) -> None:
    """If it cannot, the next process takes longer."""
    with contextlib.suppress(OSError, RuntimeError):
        (file := _file_for(module)).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=file.parent) as folder:
            (whole := Path(folder, "starts")).write_bytes(
                marshal.dumps((_stamp_of(module), starts))
            )
            whole.replace(file)
