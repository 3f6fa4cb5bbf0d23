"""A cluster on this machine, for as long as a `with` block."""

import atexit
import importlib.util
import os
import shutil
import site
import sys
import tempfile
from pathlib import Path

from .command import run_program
from .database import Database, connect


def _own_environment() -> str:
    """Empty if NumPy or pandas lies outside it, as after `pip install --user`. Their values then
    travel as plain ones."""
    folders = [Path(folder).resolve() for folder in site.getsitepackages()]
    for spec in map(importlib.util.find_spec, ("numpy", "pandas")):
        if spec and spec.origin and Path(spec.origin).parents[1].resolve() not in folders:
            return ""
    return sys.prefix


def local(
    nodes: int = 3, dir: str | os.PathLike[str] | None = None, **settings: object
) -> Database:
    """Starts a cluster, which stops when the result is closed or Python exits.

    Its data is removed then, unless `dir` is given. `settings` are those of `chunkwise up --set`.
    Jobs may use the caller's own Python and packages, unless `python_environments` names others.
    """
    settings.setdefault("python_environments", _own_environment())
    folder = Path(dir or tempfile.mkdtemp(prefix="chunkwise-")).absolute()
    owner = os.getpid()

    def stop() -> None:
        atexit.unregister(stop)
        if os.getpid() != owner:
            return
        if (folder / "cluster.json").exists():
            run_program("down", "--dir", folder)
        if dir is None:
            shutil.rmtree(folder)

    options = [
        f"--set={name}={str(value).lower() if isinstance(value, bool) else value}"
        for name, value in settings.items()
    ]
    try:
        run_program("up", "--dir", folder, "--nodes", nodes, *options)
        database = connect(folder)
    except BaseException:
        if dir is None:  # A folder of the caller's may hold a cluster that was already running.
            stop()
        raise
    atexit.register(stop)
    database.on_close(stop)
    return database
