"""Code that a job makes gets none of the library's excuses, and paths outside tell it nothing."""

import pytest

import chunkwise

POSING = """
import linecache, time, types

def job(rows):
    scope = {"__name__": "importlib._bootstrap", "__builtins__": linecache.__builtins__}
    scope["time"] = time
    module = compile("def _find_and_load(): return float(time.time())", "<frozen>", "exec")
    code = module.co_consts[0]
"""
WAYS = [
    "exec(module, scope); return scope['_find_and_load']()",
    "return eval(code, scope)",
    "return types.FunctionType(code, scope)()",
    "f = eval('lambda: 0', scope); f.__code__ = code; return f()",
    "import importlib._bootstrap as b; b.time = time; return eval(code, vars(b))",
]


@pytest.mark.parametrize("way", WAYS)
def test_code_that_poses_as_an_import_may_not_read_the_clock(numbers, way):
    with pytest.raises(chunkwise.Refused, match="line 9.*clock"):
        numbers.run(chunkwise.Source(f"{POSING}    {way}", "job"))


IMPORTING = """
import datetime, functools, importlib.machinery, itertools, linecache, os, sys, time, types

def job(rows, file):
    seen = []
    loader = importlib.machinery.SourceFileLoader("this", file)
    {}
    spec = importlib.machinery.ModuleSpec("this", loader)
    find_spec = lambda name, *_: spec if name == "this" else None
    sys.meta_path.insert(0, types.SimpleNamespace(find_spec=find_spec))
    return vars(importlib.import_module("this")).get("answer", seen)

def from_c(values, seen):
    return functools.partial(next, map(seen.append, values))
"""
OWN_CODE = "loader.get_code = lambda name: compile({!r}, file or linecache.__file__, 'exec')"
NO_CODE = "loader.exec_module = from_c({}, seen)"


@pytest.mark.parametrize("file", ["", "this.py", "<frozen os>"])
@pytest.mark.parametrize(
    "way, refusal",
    [
        (OWN_CODE.format("import time; answer = float(time.time())"), "clock"),
        (OWN_CODE.format("import os; answer = os.listdir(os.path.dirname(os.__file__))"), "files"),
        (OWN_CODE.format("import ctypes; answer = ctypes.CDLL(None).time(0)"), "machine code"),
        (NO_CODE.format("map(float, iter(time.time, None))"), "clock"),
        (NO_CODE.format("iter(datetime.datetime.now, None)"), "clock"),
    ],
)
def test_a_job_s_own_importer_gets_no_excuse(numbers, way, refusal, file):
    with pytest.raises(chunkwise.Refused, match=refusal):
        numbers.run(chunkwise.Source(IMPORTING.format(way), "job"), file=file)


def test_an_import_gets_no_randomness(numbers):
    source = IMPORTING.format(NO_CODE.format("map(os.urandom, [8])"))
    assert numbers.run(chunkwise.Source(source, "job"), file="") == [bytes(8)]
    source = "import concurrent.futures.process\ndef job(rows): return 1"
    assert numbers.run(chunkwise.Source(source, "job")) == 1


def test_a_job_s_own_importer_may_compute(numbers):
    source = IMPORTING.format(OWN_CODE.format("import csv; answer = csv.excel.delimiter"))
    assert numbers.run(chunkwise.Source(source, "job"), file="this.py") == ","


@pytest.mark.parametrize(
    "result",
    [
        "itertools.starmap(time.time, [()])",
        "map(os.urandom, [8])",
        "map(eval, ['time.time()'], [{'time': time, '__builtins__': {}}])",
    ],
)
def test_a_lazy_result_gets_no_excuse(numbers, result):
    source = f"import itertools, os, time\ndef job(rows): return {result}"
    with pytest.raises(chunkwise.Refused, match="clock|randomness"):
        numbers.run(chunkwise.Source(source, "job"))


LOOKING = """
import importlib.util, os, ssl, sys, zoneinfo

ROOT = "/usr/share/zoneinfo/../../.."

def job(rows, path):
    folder, name = path.rsplit("/", 1)
    try:
        {}
    except Exception as error:
        return type(error).__name__
"""
LOOKS = [
    "ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(path)",
    "ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_cert_chain(ROOT + path)",
    "zoneinfo.reset_tzpath([folder]); zoneinfo.ZoneInfo(name)",
    "sys.path.insert(0, path + 's'); importlib.util.find_spec('this');"
    " return sys.path_importer_cache[path + 's'] is None",
]


@pytest.mark.parametrize("look", LOOKS)
def test_a_job_cannot_tell_whether_a_path_exists(numbers, tmp_path, look):
    def outcome(name):
        try:
            source = chunkwise.Source(LOOKING.format(look), "job")
            return numbers.run(source, path=str(tmp_path / name))
        except chunkwise.Refused:
            return "refused"

    (tmp_path / "there").touch()
    (tmp_path / "theres").mkdir()
    assert outcome("there") == outcome("missing")
