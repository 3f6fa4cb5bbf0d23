"""Tells a socket's failure from an exception that the caller has raised into a waiting thread."""

import traceback

_SOCKET_PACKAGES = {"socket", "ssl", "http", "gevent", "eventlet"}


def pass_on_if_callers(error: BaseException) -> None:
    """A handler of `signal.alarm` often raises TimeoutError, as a socket does whose node is silent.
    Only the place where it was raised tells them apart."""
    if not isinstance(error, TimeoutError) or error.errno is not None:
        return
    *_, (frame, _) = traceback.walk_tb(error.__traceback__)
    if frame.f_globals.get("__name__", "").partition(".")[0] not in _SOCKET_PACKAGES:
        raise error
