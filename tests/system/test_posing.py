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
