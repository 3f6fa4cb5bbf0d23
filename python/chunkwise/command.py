"""Runs the `chunkwise` program, which starts local clusters and reads text files."""

import os
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path

from .errors import Error, InvalidInput, error_named_in


def find_program() -> str:
    """$CHUNKWISE_BIN, or else the build of the checkout that holds this package, or else PATH's."""
    built = Path(__file__).resolve().parents[2] / "build" / "bin" / "chunkwise"
    program = shutil.which(os.environ.get("CHUNKWISE_BIN") or str(built)) or shutil.which(
        "chunkwise"
    )
    if program is None:
        raise InvalidInput(
            "the chunkwise program was not found; run ./dev build, put it on PATH, or set "
            "CHUNKWISE_BIN"
        )
    return program


def run_program(*arguments: object, environment: Mapping[str, str] | None = None) -> str:
    """Returns what it printed. Raises the error that it reported."""
    finished = subprocess.run(
        [find_program(), *map(str, arguments)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        env={**os.environ, **(environment or {})},
    )
    if finished.returncode != 0:
        raise error_named_in(finished.stderr.strip()) or Error(
            f"chunkwise {arguments[0]} failed: {finished.stderr.strip()}"
        )
    return finished.stdout
