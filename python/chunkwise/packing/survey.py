"""Describes the globals of standard modules, and finds which others each can lead to.

It runs in the client and, as a script, in a fresh interpreter, whose start it must not slow. So it
imports only what is built in. It knows no module's state by name, except what is harmless.
"""

import _abc  # type: ignore[import]
import builtins
import gc
import marshal
import sys
from types import CodeType, FunctionType, ModuleType

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

Place = tuple[str, str]  # A module, and a name in it.
Facts = dict[str, str]
EVERY_NAME = "*"
ABSENT = object()
_ATOMS = {type(None), bool, int, float, complex, str, bytes, range}
_IMMUTABLE_TYPE = 1 << 8
_WEAK = "weakref", "_weakrefset"  # Their containers serve as caches.

# The only differences that are let pass. Each name covers all that is inside it.
_CACHES = """
    re._cache re._cache2 _strptime._regex_cache _strptime._TimeRE_cache encodings._cache
    base64._b32tab2 base64._b32rev base64._a85chars base64._a85chars2 base64._b85chars
    base64._b85chars2 base64._b85dec urllib.parse._hextobyte urllib.parse._typeprog
    urllib.parse._hostprog urllib.parse._portprog hashlib.__builtin_constructor_cache
    typing._cleanups typing._caches typing._overload_registry typing.EXCLUDED_ATTRIBUTES
    ipaddress._BaseV4._netmask_cache ipaddress._BaseV6._netmask_cache posixpath._varprog
    posixpath._varprogb posixpath._varsub posixpath._varsubb inspect.modulesbyfile
    inspect._filesbymodname copyreg._extension_cache struct._cache gettext._translations
    platform._uname_cache platform._platform_cache platform._sys_version_cache tempfile.tempdir
    tempfile._name_sequence sysconfig._CONFIG_VARS sysconfig._CONFIG_VARS_INITIALIZED linecache
    collections.abc.ByteString._removal_version
    collections.heapq random._sha512 typing._lazy_annotationlib typing.ForwardRef
    zoneinfo._zoneinfo.ZoneInfo._strong_cache zoneinfo._zoneinfo.ZoneInfo._weak_cache
"""
# The cluster refuses a job that draws from these, or reads them, before it has set them.
_GUARDED = """
    random._inst os.environ os.environb posix.environ uuid._node uuid._last_timestamp
    uuid._generate_time_safe uuid._has_uuid_generate_time_safe uuid._UuidCreate
    uuid._last_timestamp_v7 uuid._last_counter_v7 uuid._last_timestamp_v6
"""
# How the process was started, loads code and shows output, which every shell changes. Where a job
# can ask for these, library.py looks at them.
_OF_THE_PROCESS = """
    sys.stdin sys.stdout sys.stderr sys.__stdin__ sys.__stdout__ sys.__stderr__ sys.argv
    sys.orig_argv sys.path sys.modules sys.meta_path sys.path_hooks sys.path_importer_cache
    sys.flags sys.warnoptions sys._xoptions sys.prefix sys.exec_prefix sys.executable
    sys.excepthook sys.displayhook sys.unraisablehook sys.breakpointhook sys.dont_write_bytecode
    sys.pycache_prefix sys.last_type sys.last_value sys.last_traceback sys.last_exc sys.ps1 sys.ps2
    builtins.exit builtins.quit builtins.help builtins.copyright builtins.credits builtins.license
    builtins.input builtins.__import__ builtins._ importlib _frozen_importlib
    _frozen_importlib_external threading warnings _warnings _py_warnings
    logging.root logging.Logger.root logging.Logger.manager logging._handlers logging._handlerList
    logging._startTime logging._lock logging._at_fork_reinit_lock_weakset
    logging._warnings_showwarning logging.shutdown logging.lastResort._closed weakref.finalize
"""
_SENT = "_csv._dialects"  # By library.py.
# Patterns that are joined from a set, in the order of the process's hash seed.
_UNORDERED = """
    tokenize.StringPrefix tokenize.Triple tokenize.String tokenize.PlainToken tokenize.Token
    tokenize.ContStr tokenize.PseudoExtras tokenize.PseudoToken tokenize._prefix
    tokenize.t tokenize.u
"""
# typing_extensions and Cython widen these to take their own objects, which no job can have.
_WIDENED = "typing._check_generic typing._collect_parameters inspect.isgenerator"
HARMLESS = frozenset(
    " ".join((_CACHES, _GUARDED, _OF_THE_PROCESS, _SENT, _UNORDERED, _WIDENED)).split()
)
_OF_THE_IMPORT = "__builtins__", "__cached__", "__loader__", "__spec__"
# Members that Python fills in when they are first asked for.
_FILLED_IN = frozenset(
    """__slotnames__ __annotations__ __annotations_cache__ __annotate_func__ __doc__ _inverted_
    __warningregistry__""".split()
)
# What a module's C code looks up by name.
_USED_FROM_C = {
    "datetime": [("_strptime", EVERY_NAME), ("time", "strftime")],
    "zoneinfo": [("zoneinfo._tzpath", EVERY_NAME), ("zoneinfo._common", EVERY_NAME)],
    "_sqlite3": [("_sqlite3", "adapters"), ("_sqlite3", "converters")],
}


def is_harmless(name: str) -> bool:
    while name and name not in HARMLESS:
        name = name.rpartition(".")[0]
    return bool(name)


def _is_standard(module: object) -> bool:
    return isinstance(module, str) and module.partition(".")[0] in sys.stdlib_module_names


def _names_in(code: CodeType) -> set[str]:
    inner = (_names_in(each) for each in code.co_consts if isinstance(each, CodeType))
    return set(code.co_names).union(*inner)


def _home_of(value: "Any") -> Place | None:
    """Where a function or class was defined, if it is still there."""
    is_function = type(value) is FunctionType
    module = value.__globals__.get("__name__") if is_function else value.__module__
    name = value.__code__.co_name if is_function else value.__name__
    scope = getattr(sys.modules.get(module), "__dict__", {}) if _is_standard(module) else {}
    return (module, name) if scope.get(name) is value else None


def _registered(kind: type) -> list[type]:
    """The job's own classes take their registrations along, and it can use no others."""
    found = [reference() for reference in _abc._get_dump(kind)[0]]
    return [each for each in found if each and _home_of(each) and each.__module__ not in _WEAK]


class Survey:
    """Of one global, down to the functions and classes that are globals themselves."""

    def __init__(self, place: Place) -> None:
        self.facts: Facts = {}
        self.leads: set[Place] = set()
        self.imports: set[Place] = set()  # Leads through an import inside a function.
        self.holders: list[Any] = []  # The facts hold while these refer to the same objects,
        self.readings: list[tuple[Callable[[], Any], Any]] = []  # and these give the same.
        self.registered: dict[str, str] = {}  # Each with the module of the registered class.
        self._place = place
        self._seen: dict[int, Any] = {}
        module, name = place
        names = getattr(sys.modules.get(module), "__dict__", {})
        self.value = names.get(name, ABSENT)
        if name == EVERY_NAME:
            self.leads.update((module, each) for each in names if not each.startswith("__"))
        elif self.value is ABSENT and name in vars(builtins):
            self.leads.add(("builtins", name))
        elif isinstance(self.value, ModuleType) and self.value.__name__ == f"{module}.{name}":
            pass  # A package has it once anybody has imported it.
        elif self.value is not ABSENT and name not in _OF_THE_IMPORT:
            self._add(f"{module}.{name}", self.value)

    def _add(self, title: str, value: "Any") -> None:
        if not is_harmless(title):
            self.facts[title] = self._text(title, value)

    def _add_members(self, title: str, members: "dict[str, Any]") -> None:
        self.holders.append(members)
        for name, member in list(members.items()):
            if name not in _FILLED_IN:
                self._add(f"{title}.{name}", member)

    def _text(self, title: str, value: "Any") -> str:
        kind = type(value)
        if kind in _ATOMS:
            return hex(value) if kind is int else repr(value)
        if issubclass(kind, ModuleType):
            if value is not self.value and _is_standard(value.__name__):
                self.leads.add((value.__name__, EVERY_NAME))
            return f"module {value.__name__}"
        is_definition = kind is FunctionType or issubclass(kind, type)
        if is_definition and kind is not FunctionType and value.__flags__ & _IMMUTABLE_TYPE:
            self.imports.update(_USED_FROM_C.get(value.__module__, ()))
            return f"class {value.__module__}.{value.__qualname__}"
        if is_definition and (home := _home_of(value)) and home != self._place:
            self.leads.add(home)
            return ".".join(home)
        if kind is tuple or kind is frozenset:
            return self._contents(title, value)
        if id(value) in self._seen:
            return "again"
        self._seen[id(value)] = value
        if kind is FunctionType:
            return self._function(title, value)
        return self._class(title, value) if is_definition else self._object(title, value)

    def _function(self, title: str, function: FunctionType) -> str:
        code, module = function.__code__, function.__globals__.get("__name__")
        self._add_members(title, vars(function))
        self.holders.append(function)
        if _is_standard(module):
            self._follow(str(module), function.__globals__, _names_in(code))
        elif not str(module).startswith("namedtuple_"):
            return f"a function of {module}"
        cells = function.__closure__ or ()
        self.holders += cells
        state = function.__defaults__, function.__kwdefaults__, *gc.get_referents(*cells)
        return f"{module} {code.co_qualname} {code.co_firstlineno} {self._text(title, state)}"

    def _follow(self, module: str, scope: "dict[str, Any]", names: set[str]) -> None:
        """Any name in the code may be a global, or a member of any module that it names."""
        if "globals" in names:
            self.leads.add((module, EVERY_NAME))
        self.leads.update((module, n) for n in names if n in scope or n in vars(builtins))
        modules = [scope[n] for n in names if isinstance(scope.get(n), ModuleType)]
        for used in modules:
            for name in names.intersection(vars(used)) if _is_standard(used.__name__) else ():
                self.leads.add((used.__name__, name))
                if isinstance(inner := vars(used)[name], ModuleType) and inner not in modules:
                    modules.append(inner)
        for imported in (n for n in names if _is_standard(n) and n not in scope):
            self.imports.update((imported, name) for name in names)

    def _class(self, title: str, kind: "Any") -> str:
        if _is_standard(kind.__module__):
            (members,) = gc.get_referents(vars(kind))
            self.holders += kind, members
            is_flag = "_flag_mask_" in members  # It remembers the combinations that were made.
            skipped = {"_abc_impl", "_value2member_map_" if is_flag else ""}
            self._add_members(title, {n: v for n, v in members.items() if n not in skipped})
            for each in _registered(kind) if "_abc_impl" in members else ():
                self.registered[f"{title}.register({each.__qualname__})"] = each.__module__
            self._add(f"{title}.__bases__", (type(kind), *kind.__bases__))
        return f"class {kind.__module__}.{kind.__qualname__}"

    def _object(self, title: str, value: "Any") -> str:
        kind = type(value)
        text = kind.__name__ if kind.__module__ == "builtins" else self._text(title, kind)
        if not _is_standard(kind.__module__):
            return text
        if kind is type(len):
            owner = value.__self__
            if not isinstance(owner, ModuleType):
                return f"{value.__qualname__} of {self._text(title, owner)}"
            self.imports.update(_USED_FROM_C.get(owner.__name__, ()))
            return f"{owner.__name__}.{value.__name__}"
        if value is getattr(sys.modules.get("random"), "_inst", None):
            return text
        if kind.__module__ in _WEAK:
            return text
        members = None
        if any("__dict__" in vars(base) for base in kind.__mro__):
            members = object.__getattribute__(value, "__dict__")
            self.holders.append(members)
            own = {n: v for n, v in members.items() if not _is_implied(kind, n, v)}
            self._add_members(title, own)
        if kind.__name__ == "_lru_cache_wrapper":
            return text
        self.holders.append(value)
        if isinstance(value, dict | list | tuple | set | frozenset):
            return f"{text} {self._contents(title, value)}"
        if gc.is_tracked(value):
            parts = [p for p in gc.get_referents(value) if p is not kind and p is not members]
            text += self._text(title, tuple(parts))
        return text + self._hidden(title, value)

    def _hidden(self, title: str, value: "Any") -> str:
        """What an object that is written in C shows of its fields."""
        kind = type(value)
        base: Any = next(each for each in kind.__mro__ if each.__flags__ & _IMMUTABLE_TYPE)
        show = base.__repr__
        if base is object or " at 0x" in (text := show(value)):
            return ""
        if base.__hash__ is None or base.__hash__ is object.__hash__ and not callable(value):
            if base.__module__ != "builtins" or base is bytearray:
                self.readings.append((lambda: show(value), text))
        return str(text)

    def _contents(self, title: str, value: "Any") -> str:
        if isinstance(value, dict):
            if value is getattr(sys.modules.get("copyreg"), "dispatch_table", None):
                return self._reducers(value)
            pairs = [(self._text(title, key), held) for key, held in list(dict.items(value))]
            pairs.sort(key=lambda pair: pair[0])
            return ", ".join([f"{key}: {self._text(title, held)}" for key, held in pairs])
        texts = [self._text(title, each) for each in list(value)]
        return f"({', '.join(sorted(texts) if isinstance(value, set | frozenset) else texts)})"

    def _reducers(self, table: "dict[Any, Any]") -> str:
        """Each module adds those of its own classes, so only others count."""
        pairs = [(k.__module__, k.__name__, getattr(v, "__module__", "")) for k, v in table.items()]
        return repr([pair for pair in pairs if _is_standard(pair[0]) and not _is_standard(pair[2])])


def _is_implied(kind: type, name: str, value: object) -> bool:
    """Whether the class would give the attribute anyway, as after a patch has been undone."""
    member = next((vars(base)[name] for base in kind.__mro__ if name in vars(base)), ABSENT)
    return member is value or type(member).__name__ == "cached_property"


def load(module: str) -> None:
    if module not in sys.modules and module != "antigravity":  # That one opens a browser.
        try:
            __import__(module)
        except ImportError:
            pass  # It is for another system.
    if module == "string":  # From 3.14 the first use fills this in, and it may also be patched.
        getattr(getattr(sys.modules[module], "Template", None), "pattern", None)


def _survey_all(
    waiting: list[Place], known: set[Place], loaded: set[str], first: set[str]
) -> "Any":
    found = {}
    for module in [
        "collections.abc",
        *sorted(first),
    ]:  # Classes of _collections_abc name the first.
        load(module)
    while waiting:
        if (place := waiting.pop()) in found or place in known:
            continue
        load(place[0])
        survey = Survey(place)
        leads = {lead for lead in survey.leads if not is_harmless(".".join(lead))}
        imports = {lead for lead in survey.imports if not is_harmless(".".join(lead))}
        found[place] = survey.facts, leads, imports, set(survey.registered)
        waiting += leads
        waiting += [lead for lead in imports if lead[0] in loaded]
    return found


if __name__ == "__main__":
    answer, sys.stdout = sys.stdout.buffer, sys.stderr  # A module may print as it is imported.
    while sys.stdin.buffer.peek(1):  # type: ignore[attr-defined]
        # As one string, which is read much faster from a pipe than its parts are.
        marshal.dump(marshal.dumps(_survey_all(*marshal.load(sys.stdin.buffer))), answer)
        answer.flush()
