"""A newer Python gets its own answer, or a refusal that names what has changed."""

import faulthandler
import re
import sys

import cases
import pytest

import chunkwise
from chunkwise.packing import releases


@pytest.mark.parametrize("outcome, cells", cases.read("versions.txt"))
def test_case(notebook, outcome, cells):
    cases.check(notebook, outcome, cells)


@pytest.mark.parametrize(
    "call",
    [
        r"csv.writer(text, lineterminator='\n').writerow(['a\rb'])",
        r"csv.DictWriter(text, 'a', lineterminator='\n').writerows([{'a': 'a\rb'}])",
    ],
)
def test_csv_with_another_line_break(notebook, call):
    """Later releases of 3.11 quote it too."""
    notebook.run(
        f"import csv, io\ndef job(_): text = io.StringIO(); {call}; return text.getvalue()"
    )
    if '"' in notebook.module.job([]):
        with notebook.refused_if_bare("csv's quoting"):
            notebook.compare()
    else:
        notebook.compare()


def test_ipython_shows_a_jobs_exception(txns, capsys, monkeypatch, tmp_path):
    from IPython.core.interactiveshell import InteractiveShell

    monkeypatch.setenv("IPYTHONDIR", str(tmp_path))
    monkeypatch.setitem(sys.modules, "__main__", sys.modules["__main__"])  # It replaces that.
    shell = InteractiveShell(user_ns={"txns": txns}, colors="nocolor")
    shell.run_cell("def job(rows):\n    return [t.nam for t in rows]\n", store_history=True)
    faulthandler.dump_traceback_later(60, exit=True, file=sys.__stderr__)  # It catches all else.
    outcome = shell.run_cell("txns.run(job)", store_history=True)
    faulthandler.cancel_dump_traceback_later()
    assert isinstance(outcome.error_in_exec, AttributeError)
    assert "t.nam" in re.sub(r"\x1b\[[\d;]*m", "", capsys.readouterr().out)


@pytest.mark.parametrize(
    "since, text, refusal",
    [
        (
            12,
            "import statistics as s\ndef job(r): return s.covariance([1, 2], [3, 5])",
            "covariance",
        ),
        (12, "from statistics import *\ndef job(r): return mean([1])", "as a whole"),
        (12, "def job(r): return len(dir(1))", "members"),
        (14, "def job(r):\n try: 1 / 0\n except Exception as e: return str(e)", "caught error"),
        (14, "def job(r):\n def f(a: Later): pass\n class Later: pass", "names Later"),
    ],
)
@pytest.mark.bare
def test_a_source_is_checked_like_a_function(txns, since, text, refusal):
    if sys.version_info.minor >= since:
        with pytest.raises(chunkwise.Refused, match=refusal):
            txns.run(chunkwise.Source(text, "job"))
    elif "Later" not in text:
        exec(text, names := {})
        assert txns.run(chunkwise.Source(text, "job")) == names["job"]([])


def test_a_sources_counter_adds_as_here(txns):
    text = "from collections import Counter\ndef job(rows):\n"
    text += "    return Counter(dict.fromkeys(range(10), 0.1)).total()"
    assert txns.run(chunkwise.Source(text, "job")) == sum([0.1] * 10)


def test_a_sources_dataclass_compares_as_here(txns):
    text = (
        "from dataclasses import dataclass\n@dataclass\nclass Box:\n    x: float\n"
        "def job(rows):\n    nan = float('nan')\n    return Box(nan) == Box(nan)\n"
    )
    assert txns.run(chunkwise.Source(text, "job")) is (sys.version_info < (3, 13))


@pytest.mark.parametrize("later", ["", "class Later: pass"])
def test_an_inner_annotation_that_python_cannot_evaluate(notebook, later):
    notebook.run(
        f"def job(rows):\n    def size(a: Later): return 1\n    {later}\n    return size(0)"
    )
    if sys.version_info >= (3, 14):
        notebook.compare()
    else:
        with pytest.raises(chunkwise.Refused, match="names Later"):
            notebook.compare()


@pytest.mark.parametrize(
    "expression, refusal",
    [
        ("ipaddress.IPv4Address(0xC0000000 + t.id % 256).is_global", "whether 192.0.0."),
        ("ipaddress.ip_address((0x2002 << 112) + t.id).is_private", "whether 2002:"),
        ("urllib.parse.urlsplit(' a:b').scheme", "urlsplit answers otherwise"),
    ],
)
def test_another_patch_release_is_refused(notebook, monkeypatch, expression, refusal):
    monkeypatch.setattr(releases, "_differs", lambda module, question: "True")
    notebook.run("import ipaddress, urllib.parse")
    notebook.run("def job(rows): return sum(ipaddress.ip_address(t.id).is_private for t in rows)")
    assert notebook.compare() == {"parallel"}
    notebook.run(f"def job(rows): return sum(bool({expression}) for t in rows)")
    with pytest.raises(chunkwise.Refused, match=refusal):
        notebook.compare()


@pytest.mark.parametrize(
    "module, expression, refusal",
    [
        ("ipaddress", "ipaddress.ip_address('3fff::1').is_global", "whether 3fff:"),
        ("urllib.parse", "urllib.parse.urlsplit(' a:b').scheme", "urlsplit answers otherwise"),
    ],
)
def test_another_patch_release_refuses_a_source_too(txns, monkeypatch, module, expression, refusal):
    monkeypatch.setattr(releases, "_differs", lambda module, question: "True")
    monkeypatch.delitem(sys.modules, "urllib.parse")
    with pytest.raises(chunkwise.Refused, match=refusal):
        txns.run(chunkwise.Source(f"import {module}\ndef job(rows): return {expression}", "job"))


def test_a_sources_own_name_is_not_the_librarys(txns, monkeypatch):
    monkeypatch.setattr(releases, "_differs", lambda module, question: "True")
    text = "def geturl(): return 1\ndef job(rows): return geturl()"
    assert txns.run(chunkwise.Source(text, "job")) == 1


FLAGS = """
def outcome(call):
    try: return repr(call())
    except (TypeError, ValueError) as error: return type(error).__name__
def job(rows):
    found = []
    for base in enum.Flag, enum.IntFlag:
        for boundary in None, *enum.FlagBoundary:
            for members in SHAPES:
                K = base("K", members, boundary=boundary)
                for n in range(-70, 70):
                    found += map(outcome, [lambda: K(n), lambda: K(n) is K(n), lambda: list(K(n))])
                    found += map(outcome, [lambda: ~K(n), lambda: K(n) | K(1)])
    return found
SHAPES = {"C": 4, "A": 1, "N": 0, "AC": 5}, {"A": 1, "R": 48}, {"R": 6, "A": 2}, {"A": 1, "X": -4}
"""


def test_flags_combine_as_here(notebook):
    notebook.module.allow_any_library()
    notebook.run(FLAGS)
    notebook.compare()
    assert not notebook.raised


@pytest.mark.skipif(sys.version_info < (3, 12), reason="Python 3.11.2 drops such bits")
def test_flags_with_a_mask_are_sent_and_come_back(notebook):
    notebook.run("class Zone(enum.Flag):\n    A, REGION = 1, 48\nSENT = Zone(49)")
    notebook.run("class Bits(enum.IntFlag):\n    A, REGION = 1, 48")
    notebook.run("def job(rows): return SENT, SENT.value, Zone.REGION | Zone.A, Bits(48 + 64)")
    notebook.compare()
    assert not notebook.raised


@pytest.mark.parametrize("value", ["str(a)", "a.exploded, a.reverse_pointer", "a.is_loopback"])
def test_an_ipv4_address_that_is_written_as_ipv6_acts_as_here(notebook, value):
    notebook.module.allow_any_library()
    notebook.run(f"import ipaddress\ndef seen(a): return {value}")
    addresses = "(ipaddress.ip_address(f'::ffff:{120 + t.n}.0.0.1') for t in rows)"
    notebook.run(f"def job(rows): return [seen(a) for a in {addresses}]")
    assert notebook.compare() == {"parallel"}


def test_a_possessive_group_matches_as_here(notebook):
    notebook.run("import re\ndef job(rows): return re.findall('(?:ab?c)*+', 'aca')")
    try:
        notebook.compare()
    except chunkwise.Refused as refusal:
        assert "possessive" in str(refusal)


def is_refused_or_right(notebook, name):
    try:
        notebook.compare()
    except chunkwise.Refused as refusal:
        assert name in str(refusal) and sys.version_info[:3] != (3, 11, 2)


@pytest.mark.parametrize(
    "call", ["hypot(t.x * 1e-308, 3e-309)", "dist((t.x * 1e-308, 0), (0, 3e-309))"]
)
def test_a_length_that_is_too_small_to_scale(notebook, call):
    notebook.run(f"def job(rows): return [math.{call} for t in rows]")
    is_refused_or_right(notebook, "math." + call.partition("(")[0])
    notebook.run(f"def job(rows): return [math.{call.replace('e-30', 'e-')} for t in rows]")
    assert notebook.compare() == {"parallel"}


def test_the_members_of_an_enums_member(notebook):
    notebook.module.allow_any_library()
    notebook.run("class Level(enum.Enum):\n    LOW = 1\ndef job(rows): return dir(Level.LOW)")
    is_refused_or_right(notebook, "dir of an enum")


@pytest.mark.parametrize(
    "call, refusal",
    [
        ("array.array('w')", "array.array"),
        ("array.array[int]", "array.array"),
        ("uuid.uuid5(uuid.NAMESPACE_DNS, b'a')", "uuid.uuid5"),
        ("field(doc=(doc := 'a'))", "keyword of dataclasses"),
        ("collections.ChainMap.fromkeys(iterable=(iterable := 'a'))", "iterable="),
        ("logging.getLogger('a').getChildren()", "set of methods"),
        ("typing.TypeVar('T', infer_variance=True)", "infer_variance="),
        ("Pair(1, 2)", "several values"),
    ],
)
def test_catching_the_error_of_a_call_that_only_this_python_allows(notebook, call, refusal):
    notebook.run("import array, logging, uuid\nclass Pair(enum.Enum):\n    A = 1, 2")
    notebook.run(f"def job(rows):\n try: return repr({call})[:2]\n except Exception: pass")
    is_refused_or_right(notebook, refusal)


def test_catching_the_errors_of_everyday_calls(notebook):
    notebook.run("import datetime, json")
    notebook.run(
        "def job(rows):\n bad = 0\n for t in rows:\n"
        "  try: json.loads(t.name[t.n % 2:]), datetime.date(year=2026, month=t.n, day=31)\n"
        "  except (TypeError, ValueError): bad += 1\n return bad"
    )
    assert notebook.compare() == {"parallel"}


ODD_TEXT = r"""
import csv, io, re
from urllib.parse import parse_qs
class Note:
    def __init__(self, text): self.text = text
    def __str__(self): return self.text
def line(text):
    csv.writer(out := io.StringIO(), lineterminator="\n").writerow([Note(text), 1.5, None])
    return out.getvalue()
"""


@pytest.mark.parametrize("each", ["", " for t in rows"], ids=["once", "in a pass"])
@pytest.mark.parametrize(
    "call, odd, refusal",
    [
        ("parse_qs(b'a=' + TEXT.encode(), errors='ignore')", "%FFb", "parse_qs"),
        ("line(TEXT)", "a\rb", "line break"),
        ("TEXT.encode('idna')", "\u023a", "idna"),
        ("bool(re.match('(?i)' + chr(0xA7DC), TEXT))", "\u019b", "U+019B"),
    ],
)
def test_text_that_this_python_treats_otherwise(notebook, call, odd, refusal, each):
    notebook.run(ODD_TEXT)
    notebook.module.TEXT = "tea" if "parse" in call else "Caf\u00c9"
    notebook.run(f"def job(rows): return [{call}{each}]")
    notebook.compare()
    notebook.module.TEXT = odd
    is_refused_or_right(notebook, refusal)


@pytest.mark.parametrize("each", ["", " for t in rows"], ids=["once", "in a pass"])
def test_an_interface_whose_ipv4_address_is_written_as_ipv6(notebook, each):
    notebook.module.allow_any_library()
    notebook.run("import ipaddress\nTEXT = '::ffff:10.0.0.1/120'")
    notebook.run(f"def job(rows): return [ipaddress.ip_interface(TEXT).reverse_pointer{each}]")
    is_refused_or_right(notebook, "ip_interface")


@pytest.mark.parametrize("call", ["urljoin('a', '////b/c')", "urldefrag('////b/c#d').url"])
def test_a_url_that_starts_with_four_slashes(notebook, call):
    notebook.module.allow_any_library()
    notebook.run(f"import urllib.parse\ndef job(rows): return urllib.parse.{call}")
    is_refused_or_right(notebook, call.partition("(")[0])


@pytest.mark.parametrize(
    "minor, body",
    [
        (13, "try: return tuple(Point(1)._replace(**{'x': 2}))\n except ValueError: pass"),
        (12, "return csv.writer(io.StringIO(), skipinitialspace=True).writerow(['a'])"),
        pytest.param(
            12,
            "return csv.writer(io.StringIO(), dialect='unix').writerow(['a'])",
            marks=pytest.mark.known_issue("promise-50"),
        ),
    ],
)
@pytest.mark.bare
def test_a_use_that_differs_only_on_other_data(notebook, minor, body):
    if sys.version_info.minor < minor:
        pytest.skip(f"it changed in 3.{minor}")
    notebook.run("import csv, io\nPoint = collections.namedtuple('Point', 'x')")
    notebook.run(f"def job(rows):\n {body}")
    notebook.compare()


@pytest.mark.parametrize("field", ["", None])
@pytest.mark.bare
def test_an_empty_field_between_spaces(notebook, field):
    notebook.run(
        "import csv, io\ndef job(rows):\n"
        " writer = csv.writer(out := io.StringIO(), delimiter=' ', skipinitialspace=True)\n"
        f" return writer.writerow(['a', {field!r}]), out.getvalue()"
    )
    if '"' in notebook.module.job([])[1]:
        with pytest.raises(chunkwise.Refused, match="empty field"):
            notebook.compare()
    else:
        notebook.compare()


@pytest.mark.parametrize("option", ["escapechar=' '", "quotechar=' '", "**{'escapechar': ' '}"])
@pytest.mark.bare
def test_a_skipped_space_as_a_mark_of_csv(notebook, option):
    notebook.run(
        "import csv, io\ndef job(rows):\n"
        f" try: return csv.writer(io.StringIO(), skipinitialspace=True, {option}).writerow('a')\n"
        " except ValueError: return None"
    )
    is_refused_or_right(notebook, "skipinitialspace")
