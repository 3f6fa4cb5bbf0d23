"""Travels with each job and runs on both sides, so it imports nothing of the client's.

The client describes the objects that a job reaches. The cluster rebuilds them, describes its own,
and refuses the job at the first difference. So state that the packer fails to send gives a refusal.
In the cluster these files are one module, so no two may give a name different meanings.
"""

import functools
import inspect
import re

from . import (
    checking,
    crossing,
    describing,
    hashes,
    job_changes,
    local_definitions,
    members,
    messages,
    modules,
    of_packages,
    package_makers,
    package_memory,
    package_parts,
    package_rows,
    originals,
    rebuilding,
    recipes,
    returning,
    rows,
    stand_ins,
    tracebacks,
)

_OWN_IMPORT = re.compile(r"^from \.\w+ import (\([^)]*\)|.*)", re.MULTILINE)


@functools.cache
def support_text(has_foreign: bool) -> str:
    parts = [members, rows, hashes, tracebacks, recipes, describing, rebuilding, messages, modules]
    parts += [originals, local_definitions, job_changes, crossing, returning, checking] + [
        stand_ins
    ] * has_foreign
    return _OWN_IMPORT.sub("", "".join(map(inspect.getsource, parts)))


@functools.cache
def text_for_packages() -> str:
    parts = of_packages, package_memory, package_makers, package_parts, package_rows
    return _OWN_IMPORT.sub("", "".join(map(inspect.getsource, parts)))
