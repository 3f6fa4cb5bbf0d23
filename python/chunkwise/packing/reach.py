"""What a job's code can reach, as words that agreed.py and changes.py are checked against.

A word is a name, an attribute, or a mark in angle brackets for a piece of syntax. Where the code
leaves a doubt, the job is taken to reach more.
"""

import ast
import builtins
import contextlib
import dataclasses
import enum
import functools
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass

from .agreed import LIBRARY, WHOLE
from .computed import marks_of_computed
from .sources import nodes_in
from .values import SUPPORT, Global, is_standard

_WATCHED = ValueError, TypeError, AttributeError, ZeroDivisionError
_VALUE_ERRORS = "StatisticsError JSONDecodeError AddressValueError CycleError".split()
_OTHER_ERRORS = {
    *LIBRARY["decimal"],
    "error",
    "ZoneInfoNotFoundError",
    "FrozenInstanceError",
}
_WORDLESS = {
    "KeyError",
    "StopIteration",
    "AssertionError",
}  # Their text is the job's own.
_COPIED_BY_WRAPS = (
    "__annotate__",
    "__type_params__",
)  # They turn up among the names of values.
_OF_TOTALS = (
    ").Counter",
    f"{SUPPORT}.sum",
)  # What versions.py writes for a call of total().
_SHOWING = "str repr ascii format print writerow writerows pformat pp pprint saferepr".split()
_BY_TEXT = {"getattr", "hasattr", "attrgetter", "methodcaller", "eval", "exec"}
# A call of one of these runs none of the job's other code, such as a generator or a key function.
_SELF_CONTAINED = {
    *"int float str len abs round bool isinstance Decimal Fraction date datetime timedelta".split(),
    *"fromisoformat strptime append add get pop setdefault match search fullmatch group".split(),
    *"loads index".split(),
    *(LIBRARY["math"] - {"fsum", "prod", "dist"}),
    *({*dir(str)} - {"join"}),
    *(name for name in vars(builtins) if name.endswith("Error")),
}
_SEE_LOCALS = {
    ("locals", 0),
    ("vars", 0),
    ("eval", 1),
}  # With their numbers of arguments.
_COMPREHENSIONS = ast.ListComp, ast.SetComp, ast.DictComp
_QUOTING_OF_TEXT = "QUOTE_MINIMAL", "QUOTE_ALL", "QUOTE_NONE"
_STRING_MARKS = {
    "<.6_>": r"\.\d*[_,][eEfFgG%]?(}|$)",
    "<::ffff:>": "(?i):ffff:",
    "<%:z>": r"%:z",
    r"<\B>": r"\\B",
    r"<\z>": r"\\z",
    "<%Od>": r"%O[dmyHIMSw]",
    "<%F>": r"%[-_0^#]?[CDEFOPRTehklnrt]",
}


@dataclass(frozen=True)
class Guard:
    """A handler, with the code whose errors may come to it."""

    kinds: frozenset[str]  # Those of _WATCHED that it catches.
    reads_text: bool
    words: frozenset[str]
    calls: frozenset[str]  # Of the library and the built-ins.


@dataclass(frozen=True)
class Reach:
    words: frozenset[str]
    library: list[Global]
    guards: list[Guard]
    defined: frozenset[str]  # The job's own functions, classes, variables and parameters.


@dataclass(frozen=True)
class _Summary:
    words: frozenset[str]
    calls: frozenset[str]
    defined: frozenset[str]
    strings: tuple[str, ...]
    paths: frozenset[tuple[str, ...]]
    imports: tuple[tuple[str, str], ...]  # A name, and the dotted path that it stands for.
    handlers: tuple[tuple[ast.AST | None, frozenset[str], bool], ...]  # Body, classes, reads text.


def reach_of(
    trees: list[ast.AST],
    definitions: list[object],
    modules: Mapping[str, str],
    library: Iterable[Global],
    values: str,
) -> Reach:
    """`modules` are the globals that hold a standard module, `library` is what else is known to
    be used, and `values` is the text of the values that are sent."""
    parts = list(map(_summary, trees))
    words = {word for part in parts for word in part.words}
    words.update(_marks_of_string(values), *map(_marks_of_members, definitions))
    named: set[str] = set()
    if words & _BY_TEXT:
        strings = {
            *(text for part in parts for text in part.strings),
            *_strings_in(values),
        }
        named = {text for each in strings for text in each.split(".") if text.isidentifier()}
        if words & {"eval", "exec"}:
            parts += map(_summary, _parsed(strings))
            words.update(*(part.words for part in parts))
            trees = [*trees, *_parsed(strings)]
    computed = _marks_of_computed(tuple(trees))
    words |= computed
    if "<computed name>" in computed:
        named.add(WHOLE)
    places = [*library, *_places(parts, modules, named)]
    places += [
        Global(name, WHOLE) for name in _MODULE_AS_VALUE.findall(values) if is_standard(name)
    ]
    for place in places:
        words.update(
            (
                *place.module.split("."),
                place.name.strip("_"),
                f"<{place.module}.{place.name}>",
            )
        )
    words.update(name for name in named if name not in _COPIED_BY_WRAPS)
    defined = frozenset().union(*(part.defined for part in parts))
    calls = {
        name for part in parts for name in part.calls if name not in defined or _is_method(name)
    }
    calls.update(place.name for place in places if place.module != "builtins")
    calls.update(name for name in words if name in LIBRARY["builtins"] and name not in defined)
    guards = []
    for body, classes, reads_text in (handler for part in parts for handler in part.handlers):
        own = {name for name in classes if f"<class {name}>" in words}
        kinds = frozenset(kind for name in classes - own for kind in _kinds_under(name))
        reads_text &= not classes <= own | _WORDLESS
        if body and "<hidden calls>" not in words and _is_self_contained(body, defined):
            guards.append(Guard(kinds, reads_text, _summary(body).words, _summary(body).calls))
        else:
            guards.append(Guard(kinds, reads_text, frozenset(words), frozenset(calls)))
    return Reach(frozenset(words), places, guards, defined)


@functools.lru_cache(maxsize=256)
def _marks_of_computed(trees: tuple[ast.AST, ...]) -> frozenset[str]:
    return frozenset(marks_of_computed(list(trees)))


_MODULE_AS_VALUE = re.compile(r"(?m)(?<!^)__import__\('([\w.]+)', fromlist=\['_'\]\)(?!\.)")


def _is_method(name: str) -> bool:
    return any(hasattr(kind, name) for kind in (str, list, dict, set))


def _is_self_contained(body: ast.AST, defined: frozenset[str]) -> bool:
    summary = _summary(body)
    return summary.calls <= _SELF_CONTAINED - defined and "<resumes>" not in summary.words


def _kinds_under(name: str) -> list[str]:
    caught = ValueError if name in _VALUE_ERRORS else vars(builtins).get(name, Exception)
    if name in _OTHER_ERRORS or not isinstance(caught, type):
        return []
    return [k.__name__ for k in _WATCHED if issubclass(k, caught) or issubclass(caught, k)]


def _strings_in(values: str) -> Iterator[str]:
    for literal in re.findall(r"""'(?:[^'\\\n]|\\.)*'|"(?:[^"\\\n]|\\.)*\"""", values):
        yield ast.literal_eval(literal) if "\\" in literal else literal[1:-1]


def _parsed(strings: Iterable[str]) -> Iterator[ast.AST]:
    for text in strings:
        with contextlib.suppress(SyntaxError, ValueError):
            if not text.isidentifier():
                yield ast.parse(text.strip())


def _places(parts: list[_Summary], modules: Mapping[str, str], named: set[str]) -> Iterator[Global]:
    """`named` are the words in strings, which getattr may be given."""
    meanings = {*modules.items(), *(pair for part in parts for pair in part.imports)}
    for alias, meaning in sorted(meanings):
        if not is_standard(meaning):
            continue
        paths = [path[1:] for part in parts for path in part.paths if path[0] == alias]
        for path in sorted(paths + [()] * (alias == WHOLE)):
            module, *rest = *meaning.split("."), *path
            if rest and f"{module}.{rest[0]}" in LIBRARY:
                module = f"{module}.{rest.pop(0)}"
            if rest[:1] == ["<getattr>"] and WHOLE in named:
                yield Global(module, WHOLE)
            elif rest[:1] == ["<getattr>"] and module in sys.modules:
                yield from (Global(module, n) for n in sorted(named & {*dir(sys.modules[module])}))
            else:
                yield Global(module, rest[0] if rest else WHOLE)


@functools.lru_cache(maxsize=4096)
def _summary(tree: ast.AST) -> _Summary:
    nodes = nodes_in(tree)
    parents = {child: node for node in nodes for child in ast.iter_child_nodes(node)}
    defined = {n.name for n in nodes if isinstance(n, ast.FunctionDef | ast.ClassDef)}
    variables = {n.arg for n in nodes if isinstance(n, ast.arg)}
    variables |= {n.id for n in nodes if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store)}
    words = {mark for node in nodes for mark in _marks(node, parents)}
    words |= {n.attr for n in nodes if isinstance(n, ast.Attribute)}
    words |= {n.id for n in nodes if isinstance(n, ast.Name)} - (variables - vars(builtins).keys())
    paths = {_path(n, parents) for n in nodes if isinstance(n, ast.Name)}
    for node in (n for n in nodes if isinstance(parents.get(n), ast.Try)):
        # Whether the import succeeds may be all that the job wants to know.
        paths.update((alias,) for alias, meaning in _imports(node) if meaning not in LIBRARY)
    return _Summary(
        frozenset(words),
        frozenset(_name(n.func) for n in nodes if isinstance(n, ast.Call)),
        frozenset(defined | variables - vars(builtins).keys()),
        tuple(n.value for n in nodes if isinstance(n, ast.Constant) and isinstance(n.value, str)),
        frozenset(paths),
        tuple(pair for node in nodes for pair in _imports(node)),
        tuple(handler for node in nodes for handler in _handlers(node, parents)),
    )


def _name(node: ast.AST | None) -> str:
    return str(getattr(node, "id", None) or getattr(node, "attr", ""))


def _callee(node: ast.AST | None) -> str:
    return _name(node.func) if isinstance(node, ast.Call) else ""


def _path(name: ast.Name, parents: Mapping[ast.AST, ast.AST]) -> tuple[str, ...]:
    path: list[str] = [name.id]
    parent = parents[name]
    while isinstance(parent, ast.Attribute):
        path.append(parent.attr)
        parent = parents[parent]
    if _callee(parent) == "getattr" and len(getattr(parent, "args")) == 2:
        path.append("<getattr>")
    return tuple(path)


def _imports(node: ast.AST) -> Iterator[tuple[str, str]]:
    if isinstance(node, ast.Import):
        for each in node.names:
            top = each.name.partition(".")[0]
            yield (each.asname, each.name) if each.asname else (top, top)
    elif isinstance(node, ast.ImportFrom) and node.level == 0:
        yield from ((each.asname or each.name, f"{node.module}.{each.name}") for each in node.names)


def _handlers(
    node: ast.AST, parents: Mapping[ast.AST, ast.AST]
) -> Iterator[tuple[ast.AST | None, frozenset[str], bool]]:
    """A body of None stands for the whole job."""
    if isinstance(node, ast.Try | ast.TryStar):
        body = ast.Module(node.body, [])
        for handler in node.handlers:
            uses = [
                n for n in ast.walk(handler) if isinstance(n, ast.Name) and n.id == handler.name
            ]
            reads = not all(_hides_text(use, parents) for use in uses)
            yield body, _classes(getattr(handler.type, "elts", [handler.type])), reads
    elif isinstance(node, ast.Call) and _callee(node) == "suppress":
        statement = parents.get(parents[node])
        inside = ast.Module(statement.body, []) if isinstance(statement, ast.With) else None
        yield inside, _classes(node.args), False
    elif isinstance(node, ast.FunctionDef) and node.name == "__exit__":
        given = {each.arg for each in ast.walk(node.args) if isinstance(each, ast.arg)} - {"self"}
        uses = [n for n in ast.walk(node) if isinstance(n, ast.Name) and n.id in given]
        yield None, frozenset({"Exception"}), not all(_hides_text(use, parents) for use in uses)


def _classes(nodes: Iterable[ast.AST | None]) -> frozenset[str]:
    return frozenset(_name(node) or "Exception" for node in nodes)


def _hides_text(use: ast.AST, parents: Mapping[ast.AST, ast.AST]) -> bool:
    """Whether this use of a caught error keeps its text out of the job's answer."""
    parent = parents[use]
    if _callee(parent) in ("type", "isinstance") or _name(parent) == "__class__":
        return True
    return isinstance(parent, ast.Raise | ast.Compare)


def _marks_of_members(kind: object) -> Iterator[str]:
    """Those of a class that is sent, which need not be in its statement."""
    if isinstance(kind, enum.EnumType) and dataclasses.is_dataclass(kind) and len(kind):
        yield "<enum with a mixin>"  # The text of its members has changed.
    if isinstance(kind, enum.EnumType):
        values = list(kind._value2member_map_)
        yield from ["<tuple in an enum>"] * any(isinstance(each, tuple) for each in values)
    for member in vars(kind).values() if isinstance(kind, type) else ():
        if isinstance(member, functools.partial):
            yield "<partial in a class>"
        elif isinstance(member, classmethod) and isinstance(member.__func__, property):
            yield "<class property>"
        elif isinstance(member, property | functools.cached_property):
            yield "<hidden calls>"


def _marks_of_string(text: str) -> Iterator[str]:
    return (mark for mark, pattern in _STRING_MARKS.items() if re.search(pattern, text))


def _marks(node: ast.AST, parents: Mapping[ast.AST, ast.AST]) -> Iterator[str]:
    parent = parents.get(node)
    yield f"<{type(node).__name__}>"
    if any(not _is_plainly_scalar(each) for each in _shown_by(node)):
        yield "<shows an object>"
    if _is_asked_its_class(node, parent):
        yield from ["<class of a union>"] * _is_union(node)
        is_variable = isinstance(node, ast.Name) and not _is_class(node)
        if _name(node) == "type" or (is_variable and _name(parent) == "__name__"):
            yield "<class of a hint>"
    if isinstance(node, ast.Name | ast.Attribute):
        yield from _marks_of_name(node, parents)
    elif isinstance(node, ast.Constant):
        yield from _marks_of_string(node.value) if isinstance(node.value, str) else ()
        yield from ["<imaginary>"] * isinstance(node.value, complex)
    elif isinstance(node, ast.Call):
        yield from _marks_of_call(node, parent)
    elif isinstance(node, ast.keyword):
        yield f"<{node.arg}=>"
        if node.arg == "version" and getattr(node.value, "value", None) not in range(1, 6):
            yield "<version over 5>"
        if node.arg == "lineterminator" and getattr(node.value, "value", 0) not in (
            "\n",
            "\r\n",
        ):
            yield "<an odd end of lines>"
        if node.arg in ("escapechar", "quotechar", None):
            is_plain = isinstance(node.value, ast.Constant) and node.value.value != " "
            yield from ["<maybe a space as a mark>"] * (not is_plain)
        if node.arg == "quoting" and _name(node.value) not in _QUOTING_OF_TEXT:
            yield "<quoting by type>"
        is_bool = isinstance(getattr(node.value, "value", None), bool)
        yield from ["<any value as a flag>"] * (node.arg == "reverse" and not is_bool)
    elif isinstance(node, ast.FormattedValue) and node.format_spec:
        yield "<format>"
    elif isinstance(node, ast.Tuple | ast.List) and isinstance(node.ctx, ast.Store):
        yield "<unpacks>"
    elif isinstance(node, ast.For | ast.comprehension | ast.Yield | ast.Starred | ast.With):
        yield "<resumes>"
    elif isinstance(node, ast.AugAssign) and isinstance(node.op, ast.Mult | ast.BitOr):
        yield "<in place>"
    elif isinstance(node, ast.ClassDef):
        yield f"<class {node.name}>"
        yield from ["<subclass of float>"] * ("float" in map(_name, node.bases))
        if any(_callee(getattr(each, "value", None)) == "partial" for each in node.body):
            yield "<partial in a class>"
        if any("Enum" in _name(base) or "Flag" in _name(base) for base in node.bases):
            yield from ["<class in an enum>"] * any(isinstance(s, ast.ClassDef) for s in node.body)
            values = [
                getattr(each, "value", None) for each in node.body if isinstance(each, ast.Assign)
            ]
            yield from ["<tuple in an enum>"] * any(isinstance(each, ast.Tuple) for each in values)
            has_text = any(isinstance(getattr(each, "value", None), str) for each in values)
            counts = "auto" in map(_callee, values) and "StrEnum" not in map(_name, node.bases)
            yield from ["<auto beside a text>"] * (has_text and counts)
            mixed_in = {*map(_name, node.bases[:-1])} - {"str", "int", "float"}
            yield from ["<enum with a mixin>"] * bool(mixed_in)
    elif isinstance(node, ast.FunctionDef):
        decorators = list(map(_name, node.decorator_list))
        is_special = node.name.startswith("__") and node.name.endswith("__")
        yield from [node.name, f"<def {node.name}>"] * is_special
        if "property" in "".join(decorators) or (is_special and "init" not in node.name):
            yield "<hidden calls>"
        yield from ["<class property>"] * (
            decorators[:1] == ["classmethod"]
            and len(decorators) > 1
            and "abstractmethod" not in decorators
        )
    if isinstance(node, ast.FunctionDef | ast.ClassDef):
        if re.search(r"^\s|\n[ \t]|\t", ast.get_docstring(node, clean=False) or ""):
            yield "<indented docstring>"
    if isinstance(node, _COMPREHENSIONS):
        calls = {(_callee(n), len(n.args)) for n in ast.walk(node) if isinstance(n, ast.Call)}
        if calls & _SEE_LOCALS:
            yield "<locals in a comprehension>"


def _is_asked_its_class(node: ast.AST, user: ast.AST | None) -> bool:
    if isinstance(user, ast.Compare):
        return _is_union(node) and any(isinstance(op, ast.Is | ast.IsNot) for op in user.ops)
    if isinstance(user, ast.Call):
        return _callee(user) in ("type", "callable") and node in user.args
    return isinstance(user, ast.Attribute) and user.attr in ("__class__", "__name__")


def _is_union(node: ast.AST) -> bool:
    if isinstance(node, ast.BinOp) and isinstance(node.op, ast.BitOr):
        return any(
            ast.unparse(e) in ("None", "int", "float", "str") for e in (node.left, node.right)
        )
    return isinstance(node, ast.Subscript) and _name(node.value) in (
        "Optional",
        "Union",
    )


def _marks_of_name(
    node: ast.Name | ast.Attribute, parents: Mapping[ast.AST, ast.AST]
) -> Iterator[str]:
    name, parent = _name(node), parents[node]
    is_called = isinstance(parent, ast.Call) and parent.func is node
    if isinstance(node, ast.Attribute):
        yield from ["<strptime of a date>"] * (
            name == "strptime" and _name(node.value) != "datetime"
        )
        if name == "total" and re.fullmatch(r"(\w+\.)?Counter", ast.unparse(node.value)):
            yield "<unbound total>"
        yield from ["<sets an attribute>"] * (not isinstance(node.ctx, ast.Load))
        if name == "__dict__" and _is_class(node.value) and _is_listed(parent):
            yield "<lists a class>"
        if name == "__name__" and (
            _callee(node.value) == "type" or _name(node.value) == "__class__"
        ):
            yield "<name of a class>"
        if is_called and re.fullmatch("__(eq|ne|lt|le|gt|ge)__", name):
            yield from ["<truth of a comparison>"] * (
                not isinstance(parents[parent], ast.Return | ast.Assign)
            )
    if is_called and name == "monthrange" and _hides_weekday(parent, parents):
        yield "<days of a month>"
    elif name == "monthrange":
        yield "<weekday of a month>"
    if name == "__import__" and not ast.unparse(parents.get(parent, parent)).endswith(_OF_TOTALS):
        yield "<imports by text>"
    if name == "ip_address":
        yield "<tests an address>" if is_called and _is_only_tested(
            parent, parents
        ) else "<keeps an address>"
    if name in ("str", "repr") and not is_called and _callee(parent) in ("map", ""):
        yield from ["<shows an object>"] * isinstance(parent, ast.Call | ast.keyword)


def _hides_weekday(call: ast.AST, parents: Mapping[ast.AST, ast.AST]) -> bool:
    """Whether the weekday from this monthrange, now an IntEnum, is at most used as a number."""
    match user := parents[call]:
        case ast.Subscript(_, ast.Constant(0)):
            return _takes_a_number(parents[user])
        case ast.Subscript(_, place):
            return ast.unparse(place) in ("1", "-1")
        case ast.Assign([ast.Tuple([ast.Name(name), _])]):
            return name == "_" or _has_only_users(_takes_a_number, {name}, user, parents)
    return False


def _takes_a_number(user: ast.AST) -> bool:
    match user:
        case ast.BinOp(_, op):
            return isinstance(op, ast.Add | ast.Sub | ast.Mult)
        case ast.Compare(_, ops):
            return not any(isinstance(op, ast.Is | ast.IsNot) for op in ops)
        case ast.Subscript(container, _, ast.Load()):
            return _name(container) in ("day_name", "day_abbr")
    return _callee(user) in ("int", "range")


def _is_class(node: ast.AST) -> bool:
    return bool(re.match("cls$|__class__$|[A-Z].*[a-z]", _name(node))) or _callee(node) == "type"


def _is_listed(user: ast.AST | None) -> bool:
    return not isinstance(user, ast.Subscript | ast.Compare) and not getattr(user, "ifs", None)


def _is_only_tested(node: ast.AST, parents: Mapping[ast.AST, ast.AST]) -> bool:
    """Whether this value is only compared, made an int, or asked for an attribute."""
    user = parents[node]
    if isinstance(user, ast.Assign) and all(isinstance(each, ast.Name) for each in user.targets):
        return _has_only_users(_tests, {*map(_name, user.targets)}, user, parents)
    return _tests(user)


def _has_only_users(
    test: Callable[[ast.AST], bool],
    names: set[str],
    scope: ast.AST,
    parents: Mapping[ast.AST, ast.AST],
) -> bool:
    """Whether they are variables of the function around `scope`, and what reads them passes."""
    while scope in parents and not isinstance(scope, ast.FunctionDef | ast.ClassDef):
        scope = parents[scope]
    nodes = list(ast.walk(scope))
    if any(isinstance(n, ast.Global | ast.Nonlocal) and names & {*n.names} for n in nodes):
        return False
    calls = {(_callee(n), len(n.args)) for n in nodes if isinstance(n, ast.Call)}
    if calls & _SEE_LOCALS:
        return False
    reads = [n for n in nodes if isinstance(n, ast.Name) and n.id in names]
    users = [parents[n] for n in reads if isinstance(n.ctx, ast.Load)]
    return isinstance(scope, ast.FunctionDef) and all(map(test, users))


def _tests(user: ast.AST) -> bool:
    return isinstance(user, ast.Compare | ast.Attribute | ast.Expr) or _callee(user) == "int"


def _marks_of_call(call: ast.Call, parent: ast.AST | None) -> Iterator[str]:
    name, count = _callee(call), len(call.args)
    yield f"<{name} of {count}>"
    yield from ["<value of close>"] * (name == "close" and not isinstance(parent, ast.Expr))
    if name == "dir" or (name == "vars" and call.args and _is_class(call.args[0])):
        yield from ["<lists a class>"] * _is_listed(parent)
    if name == "locals" and isinstance(parent, ast.Subscript | ast.Attribute):
        if not isinstance(parent.ctx, ast.Load) or _name(parent) in (
            "update",
            "setdefault",
        ):
            yield "<changes locals>"
    if name in ("randrange", "randint"):
        for node in (node for argument in call.args for node in ast.walk(argument)):
            if isinstance(node, ast.Div) or isinstance(getattr(node, "value", None), float):
                yield "<float as a bound>"


def _shown_by(node: ast.AST) -> list[ast.expr]:
    if isinstance(node, ast.Call) and _callee(node) in _SHOWING:
        return [*node.args, *(each.value for each in node.keywords)]
    if isinstance(node, ast.BinOp) and isinstance(getattr(node.left, "value", None), str):
        return [node.right] * isinstance(node.op, ast.Mod)
    return [node.value] if isinstance(node, ast.FormattedValue) and not node.format_spec else []


def _is_plainly_scalar(node: ast.expr) -> bool:
    return isinstance(node, ast.Constant) or _callee(node) in (
        "len",
        "int",
        "float",
        "round",
    )
