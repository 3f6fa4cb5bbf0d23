"""An exception's traceback travels as the file, line and function of each frame."""

import ast
import functools
import sys
import types
from typing import Any

Frames = tuple[tuple[str, int, str], ...]
_OF_THE_CLUSTER = "<chunkwise>", "<support>"


def frames_of(traceback: types.TracebackType | None) -> Frames:
    frames = []
    while traceback is not None:
        code = traceback.tb_frame.f_code
        if code.co_filename not in _OF_THE_CLUSTER:
            frames.append((code.co_filename, traceback.tb_lineno or 0, code.co_name))
        traceback = traceback.tb_next
    return _first_of_equal(tuple(frames))


@functools.lru_cache(maxsize=256)
def _first_of_equal(frames: Frames) -> Frames:
    """A pickle has one object only once."""
    return frames


def traceback_with(frames: Frames) -> types.TracebackType | None:
    """Real traceback objects, so that debuggers and notebooks show the lines as usual."""
    traceback = None
    for filename, line, name in reversed(frames):
        frame = eval(_code_at(filename, line, name), {"current": sys._getframe}, {})
        # IPython searches for ever for an instruction that the frame's code does not have.
        traceback = types.TracebackType(traceback, frame, frame.f_lasti, line)
    return traceback


@functools.lru_cache(maxsize=256)
def _code_at(filename: str, line: int, name: str) -> types.CodeType:
    """All its instructions are on that line, in no column."""
    place: Any = {"lineno": line, "end_lineno": line, "col_offset": -1, "end_col_offset": -1}
    tree = ast.Expression(ast.Call(ast.Name("current", ast.Load(), **place), [], [], **place))
    code: types.CodeType = compile(tree, filename, "eval")
    return code.replace(co_name=name, co_qualname=name)
