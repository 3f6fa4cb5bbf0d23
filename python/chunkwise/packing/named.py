"""Adds the globals and the members of modules that a job finds through text, or through a module
that it holds as a value. Those that are left out are marked, so that none is missed in silence."""

import ast
import builtins
import contextlib
import re
import sys
from collections.abc import Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from ..errors import Refused
from .computed import marks_of_computed
from .packages import package_of, requirements
from .packer import Packer
from .scopes import Variable
from .snippets import Snippet
from .sources import nodes_in
from .values import Global, is_standard

# What Python keeps in a module for itself.
_BOOKKEEPING = frozenset(
    """__name__ __package__ __loader__ __spec__ __path__ __cached__ __builtins__ __builtin__
    __annotations__ __annotate__ __conditional_annotations__ __warningregistry__""".split()
)
_FINDS_GLOBALS = frozenset(["globals", "eval", "exec"])
# These take an expression as text, and look its names up in their caller's frame.
_EVALUATES_TEXT = frozenset("bmat dmatrices dmatrix eval evaluate model_matrix".split())
_QUERIES = frozenset(["eval", "query"])  # Of a frame. They look up what follows an "@",
_KNOWN_TO_QUERIES = frozenset("Inf Timestamp datetime inf list tuple".split())  # and these.
_MOST_GUESSED_BYTES = 16 << 20
_HAS_FORMULAS = frozenset(["formulaic", "patsy"])
_LISTS_MEMBERS = frozenset(["vars", "dir", "__dict__", "getmembers"])
_FINDS_MODULES = frozenset(["__import__", "import_module"])
_FIELD_WITH_ATTRIBUTE = re.compile(r"\{[^{}:]*\.")
_SHOW_BASES = frozenset(
    "__array_interface__ as_strided base byte_bounds ctypes may_share_memory strides".split()
)


class _Words:
    """Those of the job's strings, and with `in_code` its attributes too."""

    def __init__(self, packer: Packer, in_code: bool) -> None:
        self.all = words_in_strings(packer)
        # A name may be put together, as in globals()[f"rule_{kind}"].
        self._starts = tuple(w for w in self.all if w.endswith("_") and w.strip("_"))
        self._ends = tuple(w for w in self.all if w.startswith("_") and not w.startswith("__"))
        if in_code:
            self.all.update(n.attr for n in _nodes(packer) if isinstance(n, ast.Attribute))

    def among(self, names: Iterable[str]) -> list[str]:
        found = (
            n
            for n in names
            if n in self.all or n.startswith(self._starts) or n.endswith(self._ends)
        )
        return sorted(name for name in found if name not in _BOOKKEEPING)


def _nodes(packer: Packer) -> Iterator[ast.AST]:
    return (node for snippet, _, _ in packer.sent for node in nodes_in(snippet.tree))


def _imports_any(node: ast.AST) -> bool:
    match node:
        case ast.Call(ast.Name("__import__"), [name, *_]):
            return not isinstance(name, ast.Constant)
    return False


def _strings(packer: Packer) -> list[str]:
    found = packer.values.texts + [n.value for n in _nodes(packer) if isinstance(n, ast.Constant)]
    texts = (each.decode(errors="replace") if type(each) is bytes else each for each in found)
    return [text for text in texts if isinstance(text, str)]


def words_in_strings(packer: Packer) -> set[str]:
    return set(re.findall(r"[^\W\d]\w*", " ".join(_strings(packer))))


def _records_in(tree: ast.AST, table: str) -> set[str]:
    """The names that are bound only by loops over that parameter."""
    loops = (n for n in nodes_in(tree) if isinstance(n, ast.For | ast.comprehension))
    targets = [n.target for n in loops if getattr(n.iter, "id", None) == table]
    names = [n for n in nodes_in(tree) if isinstance(n, ast.Name) and type(n.ctx) is ast.Store]
    others = [n.id for n in names if n not in targets]
    others += [str(getattr(n, "arg", "") or getattr(n, "name", "")) for n in nodes_in(tree)]
    return {n.id for n in names} - {*others} if others.count(table) == 1 else set()


def could_see_bases(packer: Packer, job: Any) -> bool:
    """Whether it could tell a view from one that has only its own items behind it."""
    words = set(re.findall(r"\w+", str(getattr(job, "text", ""))))
    of_records: set[ast.AST] = set()  # The calls that ask a record for a column.
    for snippet, scope, _ in packer.sent:
        words |= snippet.words - {"base"}  # Many a variable and column has that name.
        if snippet.words.isdisjoint(("base", "getattr", "hasattr")):
            continue
        tables = job.__code__.co_varnames[:1] if scope.functions == [job] else ()
        records = {name for table in tables for name in _records_in(snippet.tree, table)}
        found = (n for n in nodes_in(snippet.tree) if isinstance(n, ast.Attribute))
        words |= {n.attr for n in found if getattr(n.value, "id", "") not in {"self", *records}}
        calls = (n for n in nodes_in(snippet.tree) if isinstance(n, ast.Call) and n.args)
        of_records |= {
            call
            for call in calls
            if getattr(call.func, "id", "") in ("getattr", "hasattr")
            and getattr(call.args[0], "id", "") in records
        }
    if "format" in words and not any(map(_FIELD_WITH_ATTRIBUTE.search, _strings(packer))):
        words.remove("format")
    if words & {"__getattribute__", "attrgetter", "eval", "exec", "format", "getattr"}:
        words |= words_in_strings(packer)
        trees: list[ast.AST] = [snippet.tree for snippet, _, _ in packer.sent]
        with contextlib.suppress(SyntaxError):  # The cluster reports it.
            trees.append(ast.parse(getattr(job, "text", "")))
        if {"<computed name>", "<computed code>"} & {*marks_of_computed(trees, of_records)}:
            return True
    return not words.isdisjoint(_SHOW_BASES)


def _bind(
    packer: Packer, home: str, names: dict[str, Any], name: str, user: Snippet | None = None
) -> None:
    packer.bind(Global(home, name), Variable(names[name], (id(names), name)), user)


def _is_own_module(packer: Packer, value: Any) -> bool:
    if not issubclass(type(value), ModuleType):
        return False
    return not is_standard(value.__name__) and not package_of(value.__name__, packer.home)


def _searchers(packer: Packer) -> list[tuple[Snippet, dict[str, Any], str]]:
    """The definitions that find globals through text, with those globals."""
    return [
        (snippet, scope.namespace, home)
        for snippet, scope, home in packer.sent
        if not _FINDS_GLOBALS.isdisjoint(snippet.names)
    ]


def _names_for_packages(packer: Packer) -> set[str] | None:
    """Those that a package may look for among its caller's globals, as for `query("x > @LIMIT")`
    or a formula. None if it looks for none."""
    if not packer.packages:
        return None
    required = {each.partition(" ")[0] for each in requirements(frozenset(packer.packages))}
    used: set[str | None] = {
        path[-1]
        for snippet, scope, _ in packer.sent
        for path in snippet.paths
        if type(getattr(scope.look_up(path[0]), "value", None)) is ModuleType
        or any(path[0] in entry for entry in snippet.imports)
    }
    used |= {member for each, _, _ in packer.sent for _, member, _ in each.imports}
    used |= {v.value.__name__ for v in packer.bound.values() if type(v.value) is FunctionType}
    texts = _strings(packer)
    if "numexpr" not in required:
        used.discard("evaluate")
    if used & _EVALUATES_TEXT or required & _HAS_FORMULAS and any("~" in each for each in texts):
        return words_in_strings(packer)
    has_query = any(each.words & _QUERIES for each, _, _ in packer.sent) or _QUERIES & {*texts}
    if not has_query or "pandas" not in required:
        return None
    names = _marked_names(packer)
    words = words_in_strings(packer)
    return words if "" in names else names | words & _KNOWN_TO_QUERIES


def _marked_names(packer: Packer) -> set[str]:
    return set(re.findall(r"@\s*(\w*)", "\0".join(_strings(packer))))


def _is_costly_guess(packer: Packer, name: str, value: Any) -> bool:
    """Whether it is large, and the text that names it may mean a column or a local."""
    is_array = issubclass(type(value), getattr(sys.modules.get("numpy"), "ndarray", ()))
    if (value.nbytes if is_array else sys.getsizeof(value, 0)) <= _MOST_GUESSED_BYTES:
        return False
    for node in _nodes(packer):
        match node:
            case ast.Name(local, ast.Store()) | ast.arg(local) if local == name:
                return True
    return name not in _marked_names(packer)


def _callers(packer: Packer) -> dict[str, dict[str, Any]]:
    return {home: scope.namespace for _, scope, home in packer.sent}


def _searched_modules(packer: Packer) -> list[ModuleType]:
    """The analyst's modules whose members the job may reach otherwise than as `module.name`."""
    holders = [
        *(home for _, _, home in _searchers(packer)),
        *(m.__name__ for m in packer.whole_modules),
        *(_callers(packer) if _names_for_packages(packer) else ()),
    ]
    found = []
    if any(snippet.words & _FINDS_MODULES for snippet, _, _ in packer.sent):
        named = [text for text in _strings(packer) if text in sys.modules]
        if any(map(_imports_any, _nodes(packer))):
            named += [name for name in packer.units.modules if name != packer.home]
        named += [name.rsplit(".", n + 1)[0] for name in named for n in range(name.count("."))]
        modules = map(sys.modules.get, dict.fromkeys(named))
        found = [module for module in modules if module and _is_own_module(packer, module)]
        holders += [module.__name__ for module in found]
    for holder in holders:  # It grows meanwhile.
        for place, variable in packer.bound.items():
            if place.module == holder and _is_own_module(packer, module := variable.value):
                if module not in found:
                    found.append(module)
                    holders.append(module.__name__)
    return found


def send_module(packer: Packer, module: ModuleType) -> None:
    for name in [name for name in vars(module) if name not in _BOOKKEEPING]:
        # The rest refuse the job if it uses them.
        if (
            not name.startswith("__")
            or name == "__getattr__"
            or packer.can_send(vars(module)[name])
        ):
            _bind(packer, module.__name__, vars(module), name)


def send_named(packer: Packer) -> None:
    if searchers := _searchers(packer):
        words = _Words(packer, in_code=False)
        for snippet, names, home in searchers:
            for name in words.among(names):
                _bind(packer, home, names, name, snippet)
    if wanted := _names_for_packages(packer):
        for home, names in _callers(packer).items():
            for name in sorted(wanted & names.keys() - _BOOKKEEPING):
                value = names[name]
                if Global(home, name) in packer.bound or _is_costly_guess(packer, name, value):
                    continue
                if packer.can_send(value, adds_packages=False):
                    _bind(packer, home, names, name)
    if modules := _searched_modules(packer):
        words = _Words(packer, in_code=True)
        walks = any(snippet.words & _LISTS_MEMBERS for snippet, _, _ in packer.sent)
        for module in modules:
            packer.add_module(module.__name__)
            home, names = module.__name__, vars(module)
            # These are guesses: a word may be a column's, or any other object's.
            for name in sorted(names.keys() - _BOOKKEEPING) if walks else words.among(names):
                if Global(home, name) not in packer.bound and packer.can_send(names[name]):
                    _bind(packer, home, names, name)
            if "__getattr__" in names:
                _bind(packer, home, names, "__getattr__")


def leave_unsent(packer: Packer) -> dict[str, list[str]]:
    """By module, the names that the job may ask for although nothing here foresaw it."""
    unsent: dict[str, list[str]] = {}
    modules = *packer.whole_modules, *_searched_modules(packer)
    searched = {module.__name__: vars(module) for module in modules}
    as_values = set(searched)
    searched |= {home: names for _, names, home in _searchers(packer)}
    if _names_for_packages(packer) is not None:
        searched |= _callers(packer)
    sent = {*packer.bound, *(place for place, _ in packer.definitions)}
    for home, names in searched.items():
        for name, value in list(names.items()):
            if name in _BOOKKEEPING or name == "__getattr__" or Global(home, name) in sent:
                continue
            if name.startswith("__") and home not in as_values:
                continue
            # A flag costs nothing to send, and an import goes through a package's members.
            is_constant = value is None or type(value) is bool
            is_open = _is_own_module(packer, value) and value.__name__ in searched
            is_open |= _is_own_module(packer, value) and f"{home}.{name}" in packer.units.modules
            if name.isidentifier() and (is_constant or is_open):
                _bind(packer, home, names, name)
            else:
                unsent.setdefault(home, []).append(name)
    return unsent


def listings(packer: Packer) -> dict[str, list[str]]:
    """The names, in their order, of each module whose members the job may go through."""
    modules = *packer.whole_modules, *_searched_modules(packer)
    return {each.__name__: list(vars(each)) for each in modules if each.__name__ != packer.home}


def refuse_searches(snippet: Snippet) -> None:
    place = f"{snippet.filename}:{snippet.first_line}"
    for path in snippet.paths:
        if path[1:2] == ("__subclasses__",) and path[0] in vars(builtins):
            raise Refused(f"{place} uses {path[0]}.__subclasses__, which cannot all be sent")
    if ("sys", "modules") in (path[:2] for path in snippet.paths):
        raise Refused(f"{place} uses sys.modules, which cannot be sent; import what it needs")
    for node in nodes_in(snippet.tree) if "globals" in snippet.names else ():
        for child in ast.iter_child_nodes(node):
            if isinstance(child, ast.Call) and ast.unparse(child) == "globals()":
                by_name = isinstance(node, ast.Subscript) or getattr(node, "attr", "") == "get"
                if not by_name and not isinstance(node, ast.Call | ast.Compare) or _lists(node):
                    raise Refused(
                        f"{place} goes through globals(), which cannot all be sent; put what it "
                        "looks for in a list or dict"
                    )


def _lists(node: ast.AST) -> bool:
    return isinstance(node, ast.Call) and ast.unparse(node.func) not in ("eval", "exec")
