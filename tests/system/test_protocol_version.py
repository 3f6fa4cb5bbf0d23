"""A message that changes after a release must come with a higher protocol version."""

import hashlib
import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
# Each release adds its line. None is ever changed.
RELEASED = {
    2: "29be8d39cf23f4d1",
    3: "e89db2cbfc564da9",
    4: "2b775b7887771873",
    5: "ddb97a2525c584a0",
    6: "c0445a244bffb10e",
}

FIELDS = re.compile(r"\b(?:CW_(?:(?:RE)?GROWN_)?FIELDS|archive)\(((?:[^()]|\([^()]*\))*)\)")
NAMES = re.compile(r"\bk(?:Method|Name) =[^;]*;|\busing (?:Reply|Answer) =[^;]*;")
TYPES = re.compile(r"\benum class (\w+)[^{;]*\{[^}]*\}|\busing (\w+) =[^;]*;")


def read_sources(root):
    files = sorted([*root.glob("src/**/*.h"), *root.glob("src/**/*.cpp")])
    return [" ".join(re.sub(r"//.*", "", file.read_text()).split()) for file in files]


def digest(sources):
    """Of all that is encoded: fields in their order, their types, and the names of calls."""
    parts = []
    for text in sources:
        parts += NAMES.findall(text)
        for fields in FIELDS.finditer(text):
            parts.append(fields[1])
            for field in re.findall(r"\w+", fields[1]):
                declaration = rf"[;{{}}:] ([\w:][\w:<>, ]* {field})(?:;| =|{{)"
                parts += re.findall(declaration, text[: fields.start()])[-1:]
    types = [(each[1] or each[2], each[0]) for text in sources for each in TYPES.finditer(text)]
    used = set(re.findall(r"\w+", " ".join(parts)))
    parts += [definition for name, definition in types if name in used]
    return hashlib.sha256("\n".join(sorted(parts)).encode()).hexdigest()[:16]


def test_a_released_protocol_does_not_change():
    protocol = int(re.search(r"kProtocol = (\d+)", (ROOT / "src/base/release.cpp").read_text())[1])
    current = digest(read_sources(ROOT))
    if protocol in RELEASED:
        assert current == RELEASED[protocol], "a message has changed: raise kProtocol"
    else:
        is_unreleased = "\n## Unreleased" in (ROOT / "CHANGELOG.md").read_text()
        assert is_unreleased, f"add {protocol}: {current!r} to RELEASED"


def test_the_digest_sees_fields_types_calls_and_enums():
    sources = read_sources(ROOT)
    before = digest(sources)
    for old, new in [
        ("CW_FIELDS(writer, sequence,", "CW_FIELDS(sequence, writer,"),
        ("uint32_t max_writers = 0;", "uint64_t max_writers = 0;"),
        ('"cluster.ask_time"', '"cluster.time"'),
        ("kNoTable, kForgotten,", "kForgotten, kNoTable,"),
    ]:
        assert digest([text.replace(old, new) for text in sources]) != before, old
