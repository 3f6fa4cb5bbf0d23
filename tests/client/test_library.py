"""A job is refused if it can reach a change to the standard library, and only then."""

import contextlib
import os
import random
import re
import subprocess
import sys

import pytest

import chunkwise

# What the job calls, a cell that changes its answer, and the name in the refusal.
CHANGES = [
    ("calendar.monthrange(2026, 1)[1]", "put(calendar.mdays, 1, {k})", "calendar.mdays"),
    ("calendar.day_abbr[0]", "put(vars(calendar.day_abbr), 'format', 'd{k}')", "calendar.day_abbr"),
    ("json.dumps([1, 2])", "put(vars(json._default_encoder), 'indent', {k})", "_default_encoder"),
    ("json.loads('NaN')", "put(json.decoder._CONSTANTS, 'NaN', {k})", "json."),
    ("html.unescape('&amp;')", "put(html.entities.html5, 'amp;', '{k}')", "html._html5"),
    ("re.escape('a.')", "put(re._special_chars_map, 46, '{k}')", "re._special_chars_map"),
    (
        "shlex.quote('a b')",
        "patch(shlex.quote, '__code__', (lambda s: {k}).__code__)",
        "shlex.quote",
    ),
    (
        "statistics.quantiles(range(50))",
        "put(statistics.quantiles.__kwdefaults__, 'n', 4 + {k})",
        "statistics.quantiles",
    ),
    ("textwrap.fill('a ' * 50)", "patch(textwrap.fill, '__defaults__', ({k},))", "textwrap.fill"),
    (
        "urllib.parse.urlparse('s3://a/b;c').params",
        "put(urllib.parse.uses_params, 1, 's3')",
        "urllib.parse.uses_params",
    ),
    (
        "ipaddress.ip_address('10.0.0.1').is_multicast",
        "patch(ipaddress._IPv4Constants, '_multicast_network', ipaddress.ip_network('10.0.0.0/8'))",
        "_multicast_network",
    ),
    (
        "copy.deepcopy([[1]])",
        "put(copy._deepcopy_dispatch, list, lambda *_: {k})",
        "copy._deepcopy_dispatch",
    ),
    (
        "decimal.BasicContext.copy().divide(1, 7)",
        "patch(decimal.BasicContext, 'prec', 9 + {k})",
        "decimal.BasicContext",
    ),
]
OPENING = """
allow_any_library()
import calendar, copy, html, ipaddress, json, re, shlex, textwrap, urllib.parse
def put(holder, key, value):
    UNDO.callback(holder.__setitem__, key, holder[key])
    holder[key] = value
def patch(owner, name, value):
    UNDO.callback(setattr, owner, name, getattr(owner, name))
    setattr(owner, name, value)
"""


@pytest.mark.parametrize("seed", range(int(os.environ.get("NOTEBOOKS", 25)) // 8))
def test_generated_cells(notebook, seed):
    """Each change comes after the same job has passed, and is then undone."""
    draw = random.Random(seed)
    notebook.run(OPENING)
    for call, change, name in draw.sample(CHANGES, k=len(CHANGES)):
        others = [each[0] for each in draw.sample(CHANGES, k=2)]
        notebook.run(f"def job(rows):\n    return {', '.join([call, *others])}\n")
        notebook.compare()
        before = repr(notebook.module.job([]))
        with contextlib.ExitStack() as notebook.module.UNDO:
            pattern = re.escape(name)
            notebook.run(change.format(k=draw.randint(1, 9)) + "\n")
            assert repr(notebook.module.job([])) != before
            with pytest.raises(chunkwise.Refused, match=pattern):
                notebook.compare()
        notebook.compare()


def run_script(tmp_path, text):
    """For what cannot be undone. No cluster is needed, as packing refuses."""
    script = tmp_path / "script.py"
    script.write_text(f"from chunkwise.packing import pack_job\n{text}")
    environment = os.environ | {"PYTHONHASHSEED": "random", "PYTHONPATH": os.pathsep.join(sys.path)}
    return subprocess.run([sys.executable, script], capture_output=True, text=True, env=environment)


def test_a_registration_between_standard_classes_is_refused(tmp_path):
    text = """
import decimal, numbers
def job(rows): return isinstance(decimal.Decimal(1), numbers.Real)
pack_job(job, {})
numbers.Real.register(decimal.Decimal)
pack_job(job, {})
"""
    assert "Refused: numbers.Real.register(Decimal)" in run_script(tmp_path, text).stderr


@pytest.mark.parametrize(
    "base, widening",
    [
        ("Amount", "Exact.register(Decimal)"),
        ("Amount", "Exact.__subclasshook__ = classmethod(lambda cls, kind: kind is Decimal)"),
        ("collections.abc.Sized", "Exact.register(Cents)"),
    ],
)
def test_an_abstract_class_accepts_what_its_subclasses_do(notebook, base, widening):
    notebook.run(
        f"""
class Amount(abc.ABC): pass
class Cents: pass
class Between({base}): pass
class Exact(Between): pass
{widening}
def job(rows): return [isinstance(each, {base}) for each in (Decimal(1), Cents(), 1)]
"""
    )
    notebook.compare()


def test_the_usual_packages_leave_the_library_usable(tmp_path):
    text = """
import importlib, importlib.util, chunkwise.packing.versions
chunkwise.packing.versions.IS_NEWER = False  # Or a module as a whole is refused anyway.
for name in "IPython pandas matplotlib.pyplot sklearn.ensemble pytest".split():
    if importlib.util.find_spec(name.partition(".")[0]):
        importlib.import_module(name)
for name in '''base64 bisect calendar collections collections.abc configparser contextlib copy csv
        dataclasses datetime decimal difflib enum fractions functools hashlib heapq hmac html io
        ipaddress itertools json logging math numbers operator pathlib posixpath pprint random re
        statistics string textwrap typing unicodedata urllib.parse uuid zoneinfo'''.split():
    pack_job(lambda rows, module: dir(module), {"module": importlib.import_module(name)})
"""
    done = run_script(tmp_path, text)
    assert done.returncode == 0, done.stderr
