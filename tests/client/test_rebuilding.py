"""An object arrives as it left, in either direction, whatever its class's own methods do."""

import os
import subprocess
import sys

import cases
import pytest

import chunkwise


def doubling(base, method, arguments, changed):
    call = f"super().{method}({'self, ' * (method == '__new__')}{changed})"
    return f"class Own({base}):\n    def {method}(self, {arguments}): return {call}\n"


LRU = """
class Own(collections.OrderedDict):
    def __init__(self, items=(), most=2):
        self.most = most
        super().__init__(items)
    def __setitem__(self, key, value):
        super().__setitem__(key, value)
        if len(self) > self.most: self.popitem(last=False)
"""
BARE_TUPLE = (
    doubling("tuple", "__new__", "*n", "[n[0] * 2]") + "    __slots__, _fields = (), ('n',)"
)
SLOTS = doubling("", "__setattr__", "name, n", "name, n * 2") + (
    "    __slots__ = ('n',)\n    def __init__(self, n): self.n = n"
)
OWN_DICT = "class Own(dict):\n    def __init__(self, n): self.__dict__, self['n'] = self, n"
# A class, an object of it, and what shows that object, `x`.
OBJECTS = {
    "tuple": (doubling("collections.namedtuple('T', 'n')", "__new__", "n", "n * 2"), "Own(3)", "x"),
    "many_tuples": (BARE_TUPLE, "[Own(n) for n in range(300)]", "x"),
    **{
        base: (doubling(base, "__new__", "n", "n * 2"), f"Own({given})", "x")
        for base, given in {
            "int": 3,
            "float": 0.1,
            "Decimal": 3,
            "str": "'a'",
            "bytes": b"a",
        }.items()
    },
    "timedelta": (doubling("datetime.timedelta", "__new__", "n, *_", "n * 7"), "Own(1)", "x.days"),
    "date": (doubling("datetime.date", "__new__", "n", "2000 + n, 1, 1"), "Own(1)", "x.year"),
    "fraction": (doubling("fractions.Fraction", "__new__", "n, d=1", "n, d * 2"), "Own(1)", "x"),
    "frozenset": (doubling("frozenset", "__new__", "m", "[n * 2 for n in m]"), "Own([1])", "x"),
    "set": (doubling("set", "__init__", "m", "[n * 2 for n in m]"), "Own([4, 0, 8])", "x"),
    "list": (doubling("list", "extend", "m", "[n * 2 for n in m]"), "Own([1, 2])", "x"),
    "filtered_list": (
        doubling("list", "__len__", "", "") + "    def __iter__(self): yield 0",
        "Own([1, 2])",
        "x",
    ),
    "dict": (doubling("dict", "__setitem__", "k, n", "k, n * 2"), "Own(a=1)", "x"),
    "counter": (
        doubling("collections.Counter", "__setitem__", "k, n", "k, n * 2"),
        "Own('ab')",
        "x",
    ),
    "defaultdict": (
        doubling("collections.defaultdict", "__setitem__", "k, n", "k, n * 2"),
        "Own(int, a=1)",
        "x",
    ),
    "deque": (
        doubling("collections.deque", "append", "n", "n * 2") + "    extend = None",
        "Own([1, 2], 5)",
        "x",
    ),
    "lru": (LRU, "Own(zip('abcd', range(4)), 3)", "list(x.items()), x.most"),
    "slots": (SLOTS, "Own(1)", "x.n"),
    "error": (doubling("Exception", "__init__", "n", "f'declined: {n}'"), "Own(51)", "x.args"),
    "os_error": (
        doubling("OSError", "__init__", "n", "n, 'lost', 'f'"),
        "Own(2)",
        "str(x), x.errno",
    ),
    "two_errors": (
        doubling("RuntimeError, TimeoutError", "__init__", "n", "n * 2"),
        "Own(2)",
        "x.args",
    ),
    "with_a_mix_in": (
        doubling("list, contextlib.AbstractContextManager", "extend", "m", "[n * 2 for n in m]")
        + "    __exit__ = None",
        "Own([1, 2])",
        "x",
    ),
    "items_as_attributes": ("class Own(dict): __getattr__ = dict.__getitem__", "Own(n=1)", "x.n"),
    "growing_tree": (
        "class Own(dict):\n    def __getattr__(self, k): return self.setdefault(k, Own())",
        "Own(n=1)",
        "x",
    ),
    "own_dict": (OWN_DICT, "Own(1)", "vars(x) is x, x.n"),
    "scoped_address": ("", "ipaddress.ip_address('fe80::1%eth0')", "str(x)"),
}


@pytest.fixture(params=OBJECTS)
def names(request, notebook):
    kind, made, shown = OBJECTS[request.param]
    notebook.run(
        f"allow_any_library()\nimport contextlib, datetime, fractions, ipaddress\n{kind}\n"
    )
    notebook.run(f"def make(rows=()): return {made}\ndef show(x): return repr(({shown}))\n")
    return notebook.module


def test_a_result_is_not_built_again_by_its_methods(txns, names):
    ours, theirs = txns.run(names.make), names.make()
    assert (type(ours), names.show(ours)) == (type(theirs), names.show(theirs))


def test_a_sent_value_is_not_built_again_by_its_methods(notebook, names):
    cases.check(notebook, "same", ["SENT = make()\ndef job(rows): return show(SENT)\n"])
    assert names.show(names.SENT) == names.show(names.make())


KEYS = """
import dataclasses, functools, sys, chunkwise
class Eager:
    def __init__(self, name): self.name, self._hash = name, hash(name)
    def __hash__(self): return self._hash
    def __eq__(self, other): return self.name == other.name
class Lazy:
    __slots__ = "id", "name", "kept"
    def __init__(self, name): self.id, self.name, self.kept = 2 ** 60, name, None
    def __hash__(self):
        if self.kept is None: self.kept = hash((type(self), self.name, self.id))
        return self.kept
    def __eq__(self, other): return self.name == other.name
@dataclasses.dataclass(frozen=True)
class Cached:
    name: str
    @functools.cached_property
    def kept(self): return hash((self.name,))
    def __hash__(self): return self.kept
def key_of(name): return hash(name)
class Helped:
    def __init__(self, name): self.name, self._hash = name, key_of(name)
    def __hash__(self): return self._hash
    def __eq__(self, other): return self.name == other.name
class Folded(Eager):
    def __init__(self, name): self.name, self._hash = name, hash(name.upper())
def fees(rows, kind): return {kind("web"): 2, kind("pos"): 3}
def many(rows, kind): return {kind(f"n{t.id}"): t.n for t in rows}
def look_up(rows, kind, table, keys): return table.get(kind("web")), kind("pos") in keys
txns = chunkwise.connect(sys.argv[1]).table("txns")
for kind in Eager, Lazy, Cached, Helped, Folded:
    table = fees([], kind)
    for run in (
        lambda: txns.run(look_up, kind=kind, table=table, keys=set(table)) == (2, True),
        lambda: txns.run(fees, kind=kind) == table,
        lambda: txns.run(many, kind=kind).get(kind("n1")) == 7,
    ):
        try: print(run())
        except chunkwise.Error as error: print("refused" if "keeps a hash" in str(error) else error)
"""


def run_under_another_seed(text, cluster, folder):
    (script := folder / "keys.py").write_text(text)
    settings = {"PYTHONHASHSEED": "5", "PYTHONPATH": os.path.dirname(chunkwise.__path__[0])}
    command = [sys.executable, script, cluster.folder]
    printed = subprocess.check_output(command, env=os.environ | settings, text=True, timeout=300)
    return printed.splitlines()


@pytest.mark.parametrize("hashed", ["name", "name.upper()"])
def test_a_key_that_keeps_its_hash_is_found_under_another_seed(txns, cluster, tmp_path, hashed):
    text = KEYS.replace("return hash(name)", f"return hash({hashed})")
    assert run_under_another_seed(text, cluster, tmp_path) == ["True"] * 15


IDS = """
import sys, chunkwise
class Transfer:
    def __init__(self, id): self.id, self.hash = id, "9f2c"
    def __hash__(self): return hash(self.id)
    def __eq__(self, other): return hash(self) == hash(other)
KNOWN = {Transfer(4111111111111111)}
def job(rows): return {Transfer(4111111111111111)} & KNOWN
print(chunkwise.connect(sys.argv[1]).table("txns").run(job) == KNOWN)
"""


def test_a_large_id_is_no_kept_hash(txns, cluster, tmp_path):
    assert run_under_another_seed(IDS, cluster, tmp_path) == ["True"]


def key_class(init, hashed="self.kept", more="", arguments="name"):
    return f"""
class Key:
    def __init__(self, {arguments}): {init}
    def __hash__(self): return {hashed}
    def __eq__(self, other): return self.name == other.name
{more}"""


def card(arguments):
    return f"""
@dataclasses.dataclass
class Key:
    number: int
    name: str
    bucket: int
    def __hash__(self): return self.number
def make(name): n = 4 * 10**15 + len(name); return Key({arguments})"""


def of_numbers(init):
    """Its name is no attribute."""
    return key_class(f"self.x = len(name); {init}", more="    name = 'web'")


def memoised(hashed):
    return f"""
import functools
def memo(method):
    place = "_memo" + method.__name__
    @functools.wraps(method)
    def get(self):
        if not hasattr(self, place): setattr(self, place, method(self))
        return getattr(self, place)
    return get
class Key:
    def __init__(self, name): self.name = name
    @memo
    def __hash__(self): return hash({hashed})
    def __eq__(self, other): return self.name == other.name
def make(name): hash(key := Key(name)); return key"""


FOUND_KEYS = {
    "memoised": memoised("self.name.upper()"),
    "in_a_dict": key_class(
        "self.name, self.notes = name, {'id': 10**15}",
        "self.notes.setdefault('hash', hash(self.name.upper()))",
    ),
    "in_a_tuple": key_class("self.name = name; self.key = hash(name), name", "self.key[0]"),
    "in_a_hashed_tuple": key_class("self.name = name; self.key = 1, hash(name)", "hash(self.key)"),
    "id_or_a_hash": key_class("self.name, self.id = name, 10**15", "self.id or hash(self.name)"),
    "of_a_list_of_numbers": key_class(
        "self.name, self.stops = name, stops; self.kept = -hash(tuple(stops))",
        more="def make(name): return Key(name, [1, 2])",
        arguments="name, stops",
    ),
    "of_rounded_numbers": key_class(
        "self.name, self.x = name, x; self.kept = hash((math.floor(x), 1))",
        more="import math\ndef make(name): return Key(name, 2.5)",
        arguments="name, x",
    ),
    "of_numeric_attributes": key_class(
        "self.name, self.x = name, 3; self.kept = -hash((self.x, 1)); len(ALL)"
    ),
    "own_method_named_hash": key_class(
        "self.name = name; self.kept = self.hash(); self.shard = hash(len(name))",
        more="    def hash(self): return zlib.crc32(self.name.encode()) << 20",
    ),
    "own_function_named_hash": key_class(
        "self.name = name; self.kept = hash(name)",
        more="def hash(text): return zlib.crc32(text.encode()) << 20",
    ),
    "with_its_class_name": key_class(
        "self.name = name; self.kept = hash((self.__class__.__name__, name))"
    ),
    "id_before_a_hash": card("n, name, hash(n) % 16"),
    "id_after_a_hash": card("bucket=3 & hash(n), name=name, number=n"),
    "id_before_a_choice": card("n or 1, name, abs(1 + hash(n) % 4) if hash(n) else 0"),
    "lazy_by_getattr": key_class(
        "self.name = name",
        "getattr(self, '_h', None) or self.keep()",
        more="    def keep(self): h = hash(self.name); setattr(self, '_h', h); return h",
    ),
    "lazy_in_its_dict": key_class(
        "self.name = name", "self.__dict__.setdefault('_h', hash(self.name))"
    ),
    "masked": key_class("self.name, self.kept = name, hash(name) & 0xFFFFFFFF"),
    "bucket": key_class("self.kept = hash(name) % 1021; self.name = name"),
    "mixed": key_class("self.name = name; h = hash(name) ^ hash('x'); self.kept = h"),
    "hashed_again": key_class("self.name = name; self.kept = hash(name)", "hash((self.kept, 1))"),
    "by_a_method": key_class(
        "self.name = name; self.kept = self.mix()",
        more="    def mix(self): return -hash(self.name)",
    ),
    "by_its_method": key_class("self.name = name; self.kept = name.upper().__hash__()"),
    "in_a_generator": key_class("self.name = name; self.kept = max(hash(c) for c in name)"),
    "with_a_condition": key_class(
        "self.name = name; self.kept = hash(name * 2 if name else 0) or 1"
    ),
    "by_keyword": key_class("self.__dict__.update(name=name, kept=hash(name.upper()))"),
    "checksum": key_class("self.name = name; self.kept = zlib.crc32(name.encode())"),
    "id_beside_a_shard": key_class(
        "self.name = name; self.shard = hash(name) % 4; self.kept = len(name) << 40"
    ),
    "in_a_field": """
@dataclasses.dataclass(frozen=True)
class Key:
    name: str
    kept: int = dataclasses.field(init=False)
    def __post_init__(self): object.__setattr__(self, "kept", hash(self.name))""",
    "with_a_recipe": """
class Key(tuple):
    def __new__(cls, name):
        self = super().__new__(cls, (name,))
        self.name, self.kept = name, hash(name)
        return self
    def __getnewargs__(self): return tuple(self)
    def __hash__(self): return self.kept""",
}
LOST_KEYS = {
    "memoised_with_a_global": memoised("(self.name, len(ALL))"),
    "registered_in_a_list": key_class(
        "self.name = name; self.kept = [-hash(name)]; ALL.append(name)", "self.kept[0]"
    ),
    "hash_before_an_id": card("1 ^ hash(name), name, n"),
    "hash_after_an_id": card("bucket=n, name=name, number=-hash(name) if n else 0"),
    "with_its_class": of_numbers("self.kept = hash((self.__class__.__name__, self.x))"),
    "with_a_constant": of_numbers("key = ('route', self.x); self.kept = hash(key)"),
    "with_none": of_numbers("self.y = None; self.kept = -hash((self.x, self.y))"),
    "registered": key_class("self.name = name; self.kept = -hash(name); ALL.append(name)"),
    "counted": key_class(
        "self.name = name; self.kept = -hash(name); Key.count += 1", more="    count = 0"
    ),
    "text_not_kept": key_class("self.name = name[:1]; self.kept = hash(name) % 1021"),
    "given": key_class(
        "self.name, self.kept = name, kept",
        more="def make(name): return Key(name, hash(name.upper()))",
        arguments="name, kept",
    ),
    "set_from_outside": key_class(
        "self.name = name", more="def make(name): k = Key(name); k.kept = -hash(name); return k"
    ),
}
LOOKS_UP = """
import dataclasses, sys, zlib, chunkwise.packing.versions
chunkwise.packing.versions.IS_NEWER = False
ALL = []
def make(name): return Key(name)
{}
WATCHED, LISTED = {{(make("web"), 1)}}, [make("web")]
def sent(rows): return (make("web"), 1) in WATCHED
def hashed_there(rows): return make("web") in set(LISTED)
def returned(rows): return {{make("web"): 1}}
def not_hashed(rows): return sum(k.name != t.name for t in rows for k in LISTED) == len(rows)
txns, before = chunkwise.connect(sys.argv[1]).table("txns"), (len(ALL), vars(Key).get("count"))
for job in sent, hashed_there, returned, not_hashed:
    try: print((got := txns.run(job)) is True or got == returned([]))
    except chunkwise.Error as error: print("refused" if "keeps a hash" in str(error) else error)
assert before == (len(ALL), vars(Key).get("count"))
"""


@pytest.mark.parametrize("form", FOUND_KEYS | LOST_KEYS)
def test_other_kept_hashes_are_found_or_refused(txns, cluster, tmp_path, form):
    text = LOOKS_UP.format((FOUND_KEYS | LOST_KEYS)[form])
    outcome = "True" if form in FOUND_KEYS else "refused"
    assert run_under_another_seed(text, cluster, tmp_path) == [outcome] * 3 + ["True"]


OF_THE_LIBRARY = {
    "path": (
        doubling("pathlib.PurePosixPath", "__new__", "*p", "'reports', *p"),
        "'web'",
        "str(x)",
    ),
    "dict_with_a_base": (
        doubling("dict, json.JSONEncoder", "__setitem__", "k, n", "k, n * 2"),
        "a=1",
        "dict(x)",
    ),
    "plain_path": ("class Own(pathlib.PurePosixPath): pass", "'web'", "str(x)"),
    "normal": (doubling("statistics.NormalDist", "__init__", "mu", "mu * 2"), "3", "x.mean"),
    "random": (doubling("random.Random", "__init__", "n", "n * 2"), "3", "x.random()"),
    "url": (
        doubling("urllib.parse.DefragResult", "__new__", "a, b", "a * 2, b"),
        "'a', 'b'",
        "tuple(x)",
    ),
    "error": (
        doubling("json.JSONDecodeError", "__init__", "m, d, p", "m * 2, d, p"),
        "'no', 'text', 1",
        "str(x), x.msg",
    ),
}


@pytest.mark.parametrize("form", OF_THE_LIBRARY)
def test_a_result_with_a_recipe_of_another_library_module(txns, notebook, form):
    if form == "path" and sys.version_info >= (3, 12):
        pytest.skip("paths are no longer built by __new__")
    kind, given, shown = OF_THE_LIBRARY[form]
    notebook.run(f"allow_any_library()\nimport json, pathlib, random, urllib.parse\n{kind}")
    notebook.run(f"def job(rows): x = Own({given}); x.tag = x._id = [1]; return x")
    notebook.run(f"def show(x): return type(x), {shown}, x.tag, x._id")
    names = notebook.module
    assert names.show(txns.run(names.job)) == names.show(names.job([]))


def test_a_tuple_with_its_hash_as_an_item_is_refused(txns, cluster, tmp_path):
    kind = """
class Key(tuple):
    def __new__(cls, name): return super().__new__(cls, (name, hash(name)))
    def __hash__(self): return self[1]"""
    assert run_under_another_seed(LOOKS_UP.format(kind), cluster, tmp_path) == ["refused"] * 4


def test_a_hash_that_is_kept_in_a_table_is_refused(txns, cluster, tmp_path):
    hashed = "KEPT.setdefault(self.name, hash(self.name))"
    kind = key_class("self.name = name", hashed, more="KEPT = {}")
    assert run_under_another_seed(LOOKS_UP.format(kind), cluster, tmp_path) == ["refused"] * 4


CHAIN = """
@dataclass
class Alert:
    id: int
    before: object
    def __hash__(self): return self.id
def chain(rows, last=None):
    for n in range(200): last = Alert(10**12 + n, last); {}
    return last
def ids(last): return [last.id, *ids(last.before)] if last else []
"""


@pytest.mark.parametrize("more", ["pass", "shard = hash(n)"])
def test_a_long_chain_of_objects_that_hash_by_id_comes_back(txns, notebook, more):
    notebook.run(CHAIN.format(more))
    names = notebook.module
    assert names.ids(txns.run(names.chain)) == names.ids(names.chain([]))


LOWERED = """
import sys, chunkwise
class Lowered(frozenset):
    def __new__(cls, names): return super().__new__(cls, (name.lower() for name in names))
RISKY = Lowered(["Web", "Q", "z"])
def job(rows): return [name for name in RISKY]
try: print(chunkwise.connect(sys.argv[1]).table("txns").run(job) == job([]))
except chunkwise.Refused: print(True)
"""


def test_a_sent_subclass_of_frozenset_keeps_its_order(txns, cluster, tmp_path):
    assert run_under_another_seed(LOWERED, cluster, tmp_path) == ["True"]


INTERNED = """
class Channel(str):
    known = {}
    def __new__(cls, name): return cls.known.setdefault(name, super().__new__(cls, name))
class Unknown:
    only = None
    def __new__(cls, label="?"):
        cls.only = cls.only or super().__new__(cls)
        return cls.only
class Currency:
    known = {}
    def __new__(cls, code="USD"): return cls.known.setdefault(code, super().__new__(cls))
    def __init__(self, code="USD"): self.code = code
def job(rows): return Channel("web"), Unknown(), Currency("EUR")
"""


def test_an_interned_result_is_the_clients_only_one(txns, notebook):
    notebook.run(INTERNED)
    names = notebook.module
    channel, unknown, currency = txns.run(names.job)
    assert channel is names.Channel("web") and unknown is names.Unknown()
    assert (currency.code, names.Currency().code) == ("EUR", "USD")


def test_a_part_that_cannot_be_sent_is_left_to_the_constructor(notebook):
    text = """
allow_any_library()
import ipaddress
class Net(ipaddress.IPv4Network):
    def __contains__(self, n): return super().__contains__(ipaddress.ip_address(n))
BLOCKED = Net("0.0.0.4/32")
def job(rows): return sum(t.id in BLOCKED for t in rows)
"""
    cases.check(notebook, "same", [text])
