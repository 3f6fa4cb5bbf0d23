"""The fresh interpreter that describes the standard library (survey.py).

It starts with the first job that needs it, and ends with the client. Thread-safe.
"""

import atexit
import contextlib
import inspect
import marshal
import os
import subprocess
import sys
from collections.abc import Callable
from typing import Any

from ..errors import Refused
from . import survey

_Process = subprocess.Popen[bytes]
_idle: dict[int, _Process] = {}  # By the process that started it: a forked child needs its own.


def ask(request: Any, meanwhile: Callable[[], None]) -> Any:
    process = _idle.pop(os.getpid(), None)
    try:
        if process is None or process.poll() is not None:
            _end(process)
            process = _start()
        assert process.stdin is not None and process.stdout is not None
        process.stdin.write(marshal.dumps(request))
        process.stdin.flush()
        meanwhile()
        answer = marshal.loads(marshal.load(process.stdout))
        _put_back(process)
        process = None
        return answer
    except (OSError, EOFError) as error:
        raise Refused(
            f"the library cannot be compared with a fresh one, as {sys.executable!r} failed"
        ) from error
    finally:
        _end(process)


def _start() -> _Process:
    return subprocess.Popen(
        [sys.executable, "-I", "-S", "-c", inspect.getsource(survey)],  # Its file may be in a zip.
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        start_new_session=True,  # Ctrl-C is not meant for it.
    )


def _put_back(process: _Process) -> None:
    if _idle.setdefault(os.getpid(), process) is not process:
        _end(process)


def _end(process: _Process | None) -> None:
    if process is not None:
        with contextlib.suppress(OSError), process:
            process.kill()


atexit.register(lambda: _end(_idle.pop(os.getpid(), None)))
