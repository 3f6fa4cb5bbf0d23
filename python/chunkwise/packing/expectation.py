"""What the cluster must find once it has rebuilt a job. See support/."""

import collections
import hashlib
import json
import sys
from collections.abc import Mapping
from types import ModuleType
from typing import Any

from ..errors import Refused
from . import library, messages, package_patches, patches
from .foreign import plain_value
from .lookups import Cache, subclasses_in_order
from .named import listings, words_in_strings
from .packer import Packer
from .scopes import UNDEFINED
from .support import support_text, text_for_packages
from .support.describing import Description, describe, labels_of
from .support.hashes import LostHashes
from .support.messages import LOGGERS
from .support.originals import ORIGINALS, Originals
from .support.returning import KEEPS_A_HASH
from .values import Verbatim


def _digest(value: Any) -> str:
    return hashlib.sha256(json.dumps(value).encode()).hexdigest()[:12]


def _names_in_results(definitions: list[Any], digest: str) -> list[str]:
    """A result may be picked up with the job packed anew, and in another order. So a number counts
    only together with the digest of all that was sent."""
    places = [(each.__module__, _digest(each.__qualname__)) for each in definitions]
    counts = collections.Counter(places)
    return [
        f"_sent_{place[1]}" + (f"_{number}_{digest}" if counts[place] > 1 else "")
        for number, place in enumerate(places)
    ]


def _lost_hashes(
    description: Description, definitions: list[Any], in_pickles: list[Any]
) -> dict[str, list[str]]:
    """By class, the attributes whose use is to refuse the job. A set or dict has used a key's, and
    a package's value may have."""
    found: dict[str, list[str]] = {}
    finder = LostHashes(definitions)
    in_keys = description.in_keys | set(map(id, in_pickles))
    hashed = *description.hashed.values(), *in_pickles
    for value in hashed if sys.flags.hash_randomization else ():
        name, lost = type(value).__qualname__, [path[0] for path in finder.places_in(value)]
        if lost and id(value) in in_keys or finder.is_out_of_reach(value):
            raise Refused(f"a {name} {KEEPS_A_HASH}")
        if lost:
            found[name] = sorted({*lost, *found.get(name, ())})
    return found


def write(
    packer: Packer,
    params: Mapping[str, Any],
    words: frozenset[str],
    caches: list[Cache],
    unsent: dict[str, list[str]],
) -> tuple[dict[str, str], dict[tuple[str, str], Any]]:
    """Members of the request, and the definitions by the names that a result may give them."""
    patches.refuse_changes(packer)
    variables = library.data_of(packer.standard)
    for place, variable in packer.bound.items():
        if variable.value is not UNDEFINED and not isinstance(variable.value, Verbatim):
            variables.append((place, variable.value))
    definitions = [value for _, value in packer.definitions]
    named = [(place.name, value) for place, value in variables]
    options = {} if packer.has_environment else {"plain": plain_value}
    description = describe(definitions, named, params, **options)
    digest = _digest(description.facts)
    originals = Originals(description, digest)
    names = _names_in_results(definitions, digest)
    numbers = {id(value): number for number, value in enumerate(definitions)}
    values = [value for _, value in variables] + list(params.values())
    held = {v.__name__.rpartition(".")[2] for v in values if issubclass(type(v), type | ModuleType)}
    if packer.packages and not words.isdisjoint(("attrgetter", "getattr", "hasattr")):
        held |= words_in_strings(packer)
    expected = {
        **library.settings(),
        "context": (context := packer.values.context) and [context.module, context.name],
        "modules": packer.units.modules,
        "unsent": unsent,
        "lines": messages.written_lines(packer),
        "listings": listings(packer),
        "definitions": [[place.module, place.name] for place, _ in packer.definitions],
        "labels": list(map(labels_of, definitions)),
        "names": names,
        "digest": digest,
        "hash_of_text": hash("text"),
        "lost_hashes": _lost_hashes(description, definitions, packer.values.hashed_in_pickles),
        "variables": [[place.module, place.name] for place, _ in variables],
        "subclasses": [numbers[id(kind)] for kind in subclasses_in_order(packer)],
        "caches": [
            [
                numbers[id(cached)],
                [calls.module, calls.name],
                list(map(description.summary, results)),
            ]
            for cached, calls, results in caches
        ],
        "packages": package_patches.to_compare(packer.packages, words, held),
        "facts": description.facts,
    }
    found = {(p.module, p.name): v for p, v in variables if id(v) in numbers}
    for name, (place, value) in zip(names, packer.definitions):
        found[place.module, place.name] = found[value.__module__, name] = value
    found[ORIGINALS], found[LOGGERS] = originals, packer.loggers
    return {
        "support": support_text(bool(packer.values.foreign))
        + (text_for_packages() if packer.packages else ""),
        "expected": json.dumps(expected),
    }, found
