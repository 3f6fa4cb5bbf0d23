"""What was typed at Python's plain prompt. Before 3.13 only readline's history keeps it.

The history has no empty lines, and drops a line that repeats the one before. So what is found here
is only a candidate: the caller compiles it, and compares the result with the code that it has.
"""

import ast
import contextlib
import sys
from collections.abc import Iterator
from typing import Any

PROMPT_FILENAME = "<stdin>"
TIMED_FILENAME = "<timed exec>"
MOST_LINES = 5000
MOST_LINES_OF_A_STATEMENT = 500


def typed_statements() -> Iterator[tuple[int, str]]:
    """Each statement that defines something, with its place in the history; the newest first."""
    readline = sys.modules.get("readline")
    if readline is None:
        return
    last = readline.get_current_history_length()
    first = max(1, last - MOST_LINES)
    lines = [readline.get_history_item(number) or "" for number in range(first, last + 1)]
    for start in reversed(range(len(lines))):
        decorated = start > 0 and lines[start - 1].startswith("@")
        if not decorated and not lines[start].startswith((" ", "\t")):
            text = _statement(lines[start : start + MOST_LINES_OF_A_STATEMENT])
            if any(word in text for word in ("def ", "lambda", "class ")):
                yield first + start, text


def timed_cells() -> Iterator[tuple[int, str]]:
    """The bodies of IPython's %%time cells, whose text only its history keeps; the newest first."""
    shell: Any = getattr(sys.modules.get("IPython"), "get_ipython", lambda: None)()
    for number, cell in reversed(
        list(enumerate(shell.history_manager.input_hist_raw if shell else ()))
    ):
        first, _, body = cell.lstrip().partition("\n")
        if first.startswith("%%time"):
            yield number, shell.transform_cell(body)


def _statement(lines: list[str]) -> str:
    """The fewest lines that parse and that the next line does not continue."""
    for end in range(1, len(lines) + 1):
        following = lines[end] if end < len(lines) else ""
        if following.startswith((" ", "\t", "#", "else", "elif", "except", "finally")):
            continue
        text = "\n".join(lines[:end]) + "\n"
        with contextlib.suppress(SyntaxError, ValueError):
            ast.parse(text)
            return text
    return ""
