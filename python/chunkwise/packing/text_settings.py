"""Refuses a job that could depend on the locale or on a registered codec, which C code keeps."""

import ast
import codecs
import contextlib
import encodings
import functools
import gc
import locale
import re
from collections.abc import Iterator
from typing import Any

from ..errors import Refused
from .packer import Packer
from .sources import nodes_in
from .values import is_analysts, is_standard

_CODES = set(
    """encode decode codecs encodings encoding errors TextIOWrapper fsencode fsdecode quote
    quote_plus unquote unquote_plus urlencode parse_qs parse_qsl bytes bytearray""".split()
)
_HANDLERS = """strict ignore replace backslashreplace namereplace xmlcharrefreplace surrogateescape
    surrogatepass""".split()
_FORMATS = {"locale", "format", "format_map", "vformat", "__format__"}
_FOLLOW_LOCALE = {
    locale.LC_TIME: {"strftime", "strptime", "calendar", "datefmt", *_FORMATS},
    locale.LC_NUMERIC: _FORMATS,
    locale.LC_MONETARY: {"locale"},
    locale.LC_COLLATE: {"locale"},
}
_QUERIES = set(
    "getlocale getdefaultlocale setlocale nl_langinfo getencoding getpreferredencoding".split()
)
_FOLLOW_ENCODING = {"locale", "LOCALE", "L", "TextIOWrapper", "fsencode", "fsdecode"}


def _nodes(packer: Packer) -> Iterator[ast.AST]:
    for snippet, _, _ in packer.sent:
        yield from nodes_in(snippet.tree)


def _has_local_format(packer: Packer) -> bool:
    """Whether an f-string has a format that is, or may turn out to be, `n` or a time's."""
    formats: Any = filter(None, (getattr(node, "format_spec", None) for node in _nodes(packer)))
    parts = (part for each in formats for part in each.values)
    return any(not isinstance(p, ast.Constant) or re.search("%.|n$", p.value) for p in parts)


def refuse_locale(packer: Packer, words: frozenset[str]) -> None:
    for category, users in _FOLLOW_LOCALE.items():
        if (chosen := locale.setlocale(category)).partition(".")[0] not in ("C", "POSIX"):
            if words & users or ("format" in users and _has_local_format(packer)):
                raise Refused(f"locale.setlocale has chosen {chosen}, and the cluster has only C")
    for name in sorted(words & _QUERIES) if "locale" in words else ():
        raise Refused(f"locale.{name} would ask about the cluster; pass its answer as a parameter")
    if words & _FOLLOW_ENCODING:
        if (name := codecs.lookup(locale.getencoding()).name) not in ("utf-8", "ascii"):
            raise Refused(f"the locale's encoding is {name} here, which cannot be sent")


@functools.cache
def _registries() -> list[Any]:
    """The list of search functions and the dict of error handlers. Only the collector sees them."""
    search, handler = encodings.search_function, codecs.lookup_error("namereplace")
    return [
        holder
        for holder in gc.get_referrers(search, handler)
        if (type(holder) is list and holder[0] is search)
        or (type(holder) is dict and holder.get("namereplace") is handler)
    ]


def refuse_codecs(packer: Packer, words: frozenset[str], values: str) -> None:
    """A name may come from the data, so anything that the analyst has registered counts. What a
    package has registered counts if the job names it."""
    if not words & _CODES and not ("str" in words and any(map(_decodes, _nodes(packer)))):
        return
    names = {*_HANDLERS}
    text = "".join(snippet.text for snippet, _, _ in packer.sent)
    names.update(re.findall(r"""['"]([\w-]{1,40})['"]""", text))
    for registry in _registries():
        if isinstance(registry, dict):
            names.update(n for n, f in registry.items() if is_analysts(f) or repr(n) in values)
    for name in sorted(names):
        _refuse_own_codec(name)
    for registry in _registries():
        for search in filter(is_analysts, registry if isinstance(registry, list) else ()):
            name = getattr(search, "__qualname__", type(search).__qualname__)
            raise Refused(f"codecs.register({name}) cannot be sent")


def _decodes(node: ast.AST) -> bool:
    return isinstance(node, ast.Call) and len(node.args) > 1 and ast.unparse(node.func) == "str"


def _refuse_own_codec(name: str) -> None:
    for look_up, call in (codecs.lookup_error, "register_error"), (codecs.lookup, "register"):
        with contextlib.suppress(LookupError):
            found: Any = look_up(name)
            function = found if callable(found) else found.encode
            owner = getattr(function, "__self__", None)
            if not is_standard(getattr(function, "__module__", None) or type(owner).__module__):
                raise Refused(f"what codecs.{call} has named {name} cannot be sent")
