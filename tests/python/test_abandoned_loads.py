"""A load that its caller has given up does no more."""

import os
import threading

import chunkwise
import pytest
from chunkwise.command import run_program
from chunkwise.loading import load_pages
from chunkwise.progress import ProgressBar
from chunkwise.transport import Transport


class Stalled(Transport):
    """Its node holds each page until it is `released`, turns the first away, and takes others."""

    def __init__(self):
        super().__init__(lambda: ["node"], "x", None)
        self.verbs, self.threads = [], []
        self.has_page, self.released = threading.Event(), threading.Event()

    def send(self, attempt, request):
        self.verbs.append(request.path)
        if request.path == "/stage" and not self.threads:
            self.threads.append(threading.current_thread())
            self.has_page.set()
            self.released.wait(30)
            raise chunkwise.Unavailable("not now")
        return b'{"records": 1}', {}


@pytest.mark.parametrize("cause", [KeyboardInterrupt, ValueError])
def test_its_pages_are_neither_awaited_nor_sent_again(cause):
    transport = Stalled()

    def pages():
        yield b"page"
        transport.has_page.wait()
        raise cause

    with pytest.raises(cause):
        load_pages(transport, "", "01", pages(), 300)
    transport.released.set()
    transport.threads[0].join()
    assert transport.verbs == ["/stage", "/abandon"]


def test_the_program_that_loads_text_ends_with_any_exception(tmp_path, monkeypatch):
    program, done = tmp_path / "chunkwise", tmp_path / "done"
    program.write_text('#!/bin/sh\necho "progress: 0 checking" >&2\nread -r _ <"$1"\n: >"$2"\n')
    program.chmod(0o755)
    os.mkfifo(gate := tmp_path / "gate")
    monkeypatch.setenv("CHUNKWISE_BIN", str(program))

    def time_is_up(*_):  # As a handler of SIGALRM does.
        raise TimeoutError

    monkeypatch.setattr(ProgressBar, "show", time_is_up)
    with open(gate, "r+b", buffering=0) as held:
        opener = threading.Timer(30, held.write, [b"\n"])
        opener.start()
        with pytest.raises(TimeoutError):
            run_program(gate, done)
        opener.cancel()
    assert not done.exists()
