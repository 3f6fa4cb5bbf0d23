"""Runs the `chunkwise` program, which starts local clusters and reads text files."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

from .errors import Error, InvalidInput, OutcomeUnknown, error_named_in
from .progress import ProgressBar


def find_program() -> str:
    """$CHUNKWISE_BIN, or else that of the checkout or tarball with this package, or else PATH's."""
    home = Path(__file__).resolve().parents[2]
    beside = [home / "build/bin/chunkwise", home / "bin/chunkwise"]
    chosen = os.environ.get("CHUNKWISE_BIN")
    for candidate in [chosen] if chosen else [*map(str, beside), "chunkwise"]:
        if program := shutil.which(candidate):
            return program
    raise InvalidInput(
        "the chunkwise program was not found; install it, put it on PATH, or set CHUNKWISE_BIN"
    )


@contextlib.contextmanager
def _answering(give: Callable[[], str], first: str) -> Iterator[int]:
    """A socket on which a program gets a new answer for each message. If there is none it gets the
    last again, since only the program knows whether it may stop."""
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)

    def serve(answer: str) -> None:
        with ours, contextlib.suppress(ConnectionError):
            while ours.recv(1):
                with contextlib.suppress(Error):
                    answer = give()
                ours.send(answer.encode())

    with theirs:
        threading.Thread(target=serve, args=(first,), daemon=True).start()
        try:
            yield theirs.fileno()
        finally:
            theirs.shutdown(socket.SHUT_RDWR)


def run_program(
    *arguments: object, environment: Mapping[str, str | Callable[[], str]] | None = None
) -> str:
    """Returns what it printed, and passes its notes on. Raises the error that it reported.

    For a variable that is a function, the program can get newer values from NAME_SOCKET."""
    variables = {**os.environ, "CHUNKWISE_PROGRESS": "lines"}
    sockets = []
    with contextlib.ExitStack() as stack:
        for name, value in (environment or {}).items():
            variables[name] = value if isinstance(value, str) else value()
            if not isinstance(value, str):
                sockets.append(stack.enter_context(_answering(value, variables[name])))
                variables[f"{name}_SOCKET"] = str(sockets[-1])
        printed = _run(arguments, variables, sockets)
    return printed


def _run(arguments: tuple[object, ...], variables: dict[str, str], sockets: list[int]) -> str:
    line = [find_program(), *map(str, arguments)]
    complaint = ""
    with tempfile.TemporaryFile("w+") as output, ProgressBar() as bar:
        with subprocess.Popen(
            line,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.PIPE,
            errors="replace",
            env=variables,
            pass_fds=sockets,
        ) as program:
            try:
                for said in program.stderr or ():
                    if said.startswith("progress: "):
                        _, fraction, text = said.strip().split(" ", 2)
                        bar.show(text, float(fraction))
                    elif said.startswith("note: "):
                        print(said, end="", file=sys.stderr)
                    else:
                        complaint += said
            except BaseException:  # A notebook interrupts only its own process.
                program.terminate()
                raise
        output.seek(0)
        if program.returncode == 0:
            return output.read()
    complaint = complaint.strip()
    if program.returncode < 0:
        raise OutcomeUnknown(
            f"chunkwise {arguments[0]} was ended by signal {-program.returncode}, perhaps after it "
            f"had done its work. {complaint}"
        )
    raise error_named_in(complaint) or Error(f"chunkwise {arguments[0]} failed: {complaint}")
