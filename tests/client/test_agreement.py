"""Keeps packing/agreed.py honest. Each name in it is called on this Python and on the cluster's.
Wherever they differ, a job that makes the call must be refused, or end as it does here."""

import importlib
import pickle
import re
import runpy
import subprocess
import sys
from pathlib import Path

import probes
import pytest

import chunkwise
from chunkwise.packing import agreed, pack_job, wording

pytestmark = pytest.mark.skipif(not agreed.IS_NEWER, reason="this is the cluster's Python")

CLUSTER_PYTHON = "/usr/bin/python3"
ROOT = Path(__file__).parents[2]
# Calls with plain values say nothing of these, so cases in versions.txt use them.
BY_HAND = {
    **dict.fromkeys(
        "__future__ abc dataclasses enum functools logging sys typing warnings".split()
    ),
    "builtins": """classmethod dir eval exec globals locals print property staticmethod sum super
        vars""",
    "csv": "DictReader DictWriter",
    "decimal": "setcontext",
    "pprint": "PrettyPrinter pp pprint",
    "re": "error",
    "types": "FunctionType",
    "zoneinfo": "available_timezones",
}
# Arguments of a type that the function is not meant for, on which the versions do differ.
MISUSES = re.compile(
    r"""deepcopy\(.*,|ZoneInfo\([^"]|expand\(b|\$a"\)\)\.flags|(calcsize|pack|pack_from)\(b
    |(address_exclude|compare_networks)\(uuid|rand(int|range)\(.*Decimal
    |re\.compile\(.*(True|\b[17]\b|-3)|bisect_\w+\(\{|bisect\(\{|timegm\([{c]""",
    re.VERBOSE,
)


def by_hand(module):
    if module not in BY_HAND:
        return set()
    return set(BY_HAND[module].split()) if BY_HAND[module] else agreed.LIBRARY[module]


def probed():
    names = [(m, n) for m, all_ in agreed.LIBRARY.items() for n in sorted(all_ - by_hand(m))]
    return names + probes.attributes()


def in_the_cluster(asked):
    done = subprocess.run(
        [CLUSTER_PYTHON, probes.__file__],
        input=pickle.dumps(asked),
        stdout=subprocess.PIPE,
        check=True,
    )
    return pickle.loads(done.stdout)


def source_of(body):
    modules = sorted(m for m in agreed.LIBRARY if re.search(rf"\b{m}\.", body))
    text = "".join(f"import {module}\n" for module in modules) + f"def job(rows):\n{body}"
    return chunkwise.Source(text, "job")


def is_followed(body, call, ours, table):
    """Whether the job ends as here, and the driver and a loop give all that the probe saw."""
    whole = source_of(f"    return {{repr({call}) for _ in rows}} | {{repr({call})}}")
    exec(source_of(body).text, names := {})
    try:
        return table.run(source_of(body)) == names["job"]([]) and table.run(whole) == {ours}
    except Exception:
        return False


def is_refused(body, table):
    try:
        table.run(source_of(body))
    except chunkwise.Refused as refusal:
        return refusal.__cause__ is None  # Otherwise only the wording of its error is in doubt.
    except Exception:
        pass
    return False


def as_raised(call, outcome):
    """What the client makes of this error of the cluster's."""
    module, name, message = outcome
    base = getattr(importlib.import_module(module), name)
    members = {"__module__": module, "__str__": lambda self: self.args[0]}
    error = type(name, (base,), members).__new__(type(name, (base,), members))
    error.args = (message,)
    found = wording.as_here(error, f'  File "<job>", line 1, in job\n    return {call}')
    return None if isinstance(found, chunkwise.Refused) else (module, name, str(found))


def ways_to_see(call, theirs, ours):
    """The bodies of jobs whose answers would differ."""
    if isinstance(theirs, str):
        yield f"    return str({call})"
        return
    if as_raised(call, theirs) not in (None, ours):
        yield f"    return {call}"
    guarded = f"    try: return {call}\n    except Exception as error: return "
    if isinstance(ours, str) or theirs[1] != ours[1]:
        yield f"{guarded}type(error).__name__"
    yield f"{guarded}str(error)"


@pytest.mark.parametrize("part", range(4))
@pytest.mark.bare
def test_each_difference_is_refused(part, txns):
    asked = probed()[part::4]
    unnoticed = {}
    for (owner, name), outcomes in in_the_cluster(asked).items():
        start = (
            "" if owner == "builtins" else f"{owner}." if owner in agreed.LIBRARY else f"({owner})."
        )
        for arguments, ours in probes.outcomes(owner, name).items():
            call, theirs = start + name + arguments, outcomes.get(arguments, outcomes.get(""))
            if theirs != ours and not MISUSES.search(call):
                for number, body in enumerate(ways_to_see(call, theirs, ours)):
                    if not is_refused(body, txns) and not is_followed(body, call, ours, txns):
                        unnoticed.setdefault((name, number), f"{body}\n      {theirs}, here {ours}")
    assert not unnoticed, "\n".join(unnoticed.values())


def test_each_name_that_is_not_probed_has_a_case():
    words = set(re.findall(r"\w+", (Path(__file__).parent / "versions.txt").read_text()))
    assert not {name for module in BY_HAND for name in by_hand(module)} - words


def everyday_jobs():
    jobs = {}
    for labels in sorted(ROOT.glob("tests/unseen/*/labels.py")):
        for label in runpy.run_path(labels)["JOBS"]:
            path = labels.with_name(f"{label['name']}.py")
            jobs[f"{path.parent.name}/{path.stem}"] = chunkwise.Source(path.read_text(), "job")
    return jobs


def test_everyday_jobs_are_accepted(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "bench")
    catalog = importlib.import_module("wide.catalog")
    wide = {name: catalog.job_named(name).function for name in catalog.select(catalog.BATCHES)}
    refused = {}
    for name, job in (everyday_jobs() | wide).items():
        try:
            pack_job(job, {})
        except chunkwise.Refused as refusal:
            refused[name] = str(refusal)
    assert not refused.keys() & wide.keys(), "\n".join(map(str, refused.items()))
    assert len(refused) <= len(everyday_jobs()) // 100, "\n".join(map(str, refused.items()))


def test_a_release_that_has_not_been_compared_is_refused(monkeypatch):
    monkeypatch.setattr("chunkwise.packing.versions.NEWEST_MINOR", sys.version_info.minor - 1)
    with pytest.raises(chunkwise.Refused, match="has not been compared"):
        pack_job(chunkwise.Source("def job(rows): return 1", "job"), {})
